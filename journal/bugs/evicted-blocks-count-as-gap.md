# After a restart, blocks that were deleted for the capacity count as a gap

**Fixed for a host that has deleted blocks under this release. Open for a new holder, and for deletions under 0.4.0.**

**Found by** a model that saw "No running host has block" in the logs of restarted hosts. Two others reproduced it.

**How it showed.** Four holders on disks of 96 MiB had deleted their oldest change files for the capacity, and all eight hosts were restarted. In one run, all four holders logged a gap. In another, one holder was then stopped, and `change prepare` of its removal was still waiting when it was killed after 200 s; its message was not captured. Without the restart, no host logged a gap, and the command succeeded. On five hosts with 256 MiB, the removal of a drained host waited with "has a gap" after a simultaneous and after a rolling restart. No change is lost.

**Cause.** `ChangeFiles` kept the time of its last deletion only in memory. After a restart, a copy searched for the deleted blocks, which every host denies, and reported a gap. A removal waits for a gap unless f + 1 domains report the history complete.

**Fix.** `EvictionFile` stores that time in the optional file `changes/eviction`, with the capacity and the name of a remaining change file, so that an enlarged disk or the loss of the files invalidates it. It is written after the deletion, so it never claims a deletion that did not happen, and a full disk cannot prevent one. A crash between the two leaves the previous record. `ChangeStore` takes the time from each check of a chain, because the first check precedes the first maintenance. The cost is one small file, and three syncs for each maintenance that deletes.

**A regression of that fix.** A model showed with real processes that a host which had deleted its only file whole kept 438 bytes of a capacity of 34 MiB after a restart, and counted as complete. A host now discards the record if it starts with over a quarter of the capacity unused. `EvictionFileTest.aHistoryWithRoomForTheDeletedBlocksInvalidatesTheRecord` failed without that, and the scripts of both finders pass. Until 0.6.0, such a host did not copy those blocks again before it restarted.

**A file that is deleted whole.** After a failed split, the maintenance now applies the same rule, and the copies check their chains again (`ChangeHistoryStatusTest.aFileThatAFullDiskCannotSplitIsCopiedAgainUpToTheCapacity`). Applying it after every deletion failed `ChangeStoreTest.aLargerCapacityMakesDeletedBlocksRetainedAgain`: with a run that exceeds the capacity, the host would copy and delete it for ever. If every holder has deleted the file, they report a gap.

**Still open.** A host without a current record reports the gap until about 10 minutes after its next deletion, which takes up to about a sixteenth of the capacity in writes. That applies after the upgrade from 0.4.0, and to a new holder whose disk has room for all remaining blocks: on the five hosts, the drained host's replacement logged a gap, and the removal passed because the other holders were complete. `change prepare --allow-loss` overrides the wait. Inferring the time from a nearly full history was rejected without an attempt: such a prediction [has lost changes](history-near-capacity-not-copied.md), and missing file numbers also result from the retention and from splits.

**Tests.** `EvictedHistoryTest.deletedBlocksAreNoGapAfterARestart` and `EvictionFileTest`. The former's first version passed without the fix, because the replay wrote enough duplicate blocks to cause another deletion. `EvictedHistoryTest.deletedBlocksAreNoGapWithoutAnEvictionFile` is an expected failure.
