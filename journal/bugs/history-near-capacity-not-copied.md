# A new disk did not copy a change history that nearly filled its share

**Found by** a model that replaced four disks by the runbook, with histories at 98% of their share. Each new disk stopped at 88% and reported the history complete. Afterwards `changefeed` printed 0 of 7,835 changes, and no host had logged a warning.

**Cause.** From 7/8 of the capacity on, the host predicted its next deletion, and treated the blocks up to the oldest file's newest one as expired. A host copies backwards, so that file was the one that it was writing.

**Fix.** Blocks count as expired only after a file with such blocks was deleted, which logs a warning. Copying pauses above the capacity until the maintenance has run, and an enlarged disk forgets the deletions.

**Test.** `ChangeStoreTest.aCopiedHistoryExpiresOnlyAfterItHasExceededTheCapacity`, `copyingPausesAboveTheCapacity` and `aLargerCapacityMakesDeletedBlocksRetainedAgain` fail without the fix. With the fix, the finder's script passed in one run: every new disk reached 98%, and the feed had all 7,835 changes.

**Objects that arrive one after another,** found by a model's reading. A file of copied blocks had a sixteenth of the capacity, divided by the objects that were being copied. So each object's history could be in one file, whose deletion took its newest blocks. The divisor is now at least 16. `objectsThatArriveOneAfterAnotherLoseTheOldestBlocksFirst` failed without that.

**Still open.** Release 0.4.0 appended copied blocks to the files of executed ones, so the first such file has the newest copied blocks and is deleted first. Any other order deletes newer executed blocks, so only rewriting the files would help. That was not built. `filesWithCopiedAndExecutedBlocksLoseTheOldestBlocksFirst` is the expected failure.

**Cost.** The time of the last deletion is not stored. After a restart at the capacity, a host asks the others once more for the blocks that it has deleted, until its next deletion.
