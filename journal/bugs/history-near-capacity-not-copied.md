# A new disk did not copy a change history that nearly filled its share

**Found by** a model that replaced four disks by the runbook, with histories at 98% of their share. Each new disk stopped at 88% and reported the history complete. Afterwards `changefeed` printed 0 of 7,835 changes, and no host had logged a warning.

**Cause.** From 7/8 of the capacity on, the host predicted its next deletion, and treated the blocks up to the oldest file's newest one as expired. A host copies backwards, so that file was the one that it was writing.

**Fix.** Blocks count as expired only after a file with such blocks was deleted, which logs a warning. Copying pauses above the capacity until the maintenance has run, and an enlarged disk forgets the deletions.

**Test.** `ChangeStoreTest.aCopiedHistoryExpiresOnlyAfterItHasExceededTheCapacity`, `copyingPausesAboveTheCapacity` and `aLargerCapacityMakesDeletedBlocksRetainedAgain` fail without the fix. With the fix, the finder's script passed in one run: every new disk reached 98%, and the feed had all 7,835 changes.

**Objects that arrive one after another,** found by a model's reading. A file of copied blocks had a sixteenth of the capacity, divided by the objects that were being copied. So each object's history could be in one file, whose deletion took its newest blocks. The divisor is now at least 16. `objectsThatArriveOneAfterAnotherLoseTheOldestBlocksFirst` failed without that.

**Cost.** The time of the last deletion is not stored. After a restart at the capacity, a host asks the others once more for the blocks that it has deleted, until its next deletion.

## Files of 0.4.0

**Found by** a model, reading. Release 0.4.0 appended copied blocks to the files of executed ones, so the first such file has the newest copied blocks and was deleted first. Any other order of whole files deletes newer executed blocks.

**Fix.** Before a deletion for the capacity, the host splits each mixed file that has older blocks into about 16 files, by time, starting with the oldest. The format is unchanged, and a history within its capacity is never rewritten. The parts are synced and renamed before the file is deleted, so a crash can at most duplicate one file.

**Test.** `filesWithCopiedAndExecutedBlocksLoseTheOldestBlocksFirst` and `MixedFilesTest` fail without the fix. The latter uses files that the classes of 0.4.0 wrote, and injects a kill, a power loss and an I/O error at each write. It also fails if the file is deleted before the renames.

**A failed attempt.** A maintenance splits about 64 MiB, and at first deleted whole files if the excess was then above a sixteenth of the capacity. With 558 MB of files of 0.4.0 on a real disk and a capacity of 450 MB, that kept only 8% of the chain. The limit now applies to growth since the excess began.

**Cost.** A split takes one file's space, and delays the history's other accesses. A file that is unreadable, or exceeds a quarter of the free space, is not split: the host warns, and deletes whole files as before. So does a host whose files grow faster than it splits them.
