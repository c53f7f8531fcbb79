# Read errors made a full change history delete its newest changes

**Found by** a model that restarted four hosts whose histories filled their share, and failed their reads for 40 s. A consumer with a current cursor then got 0 of 400 new changes. It showed in the one run that finished.

**Cause.** An unreadable file has no known age, and sorted last. It still counted toward the capacity, so the host deleted the only readable files, which were the newest.

**Fix.** Only readable files count toward the capacity. Deleting nothing while a file is unreadable was rejected: a lasting error would fill the disk.

**Test.** `ChangeStoreTest.unreadableFilesAtTheCapacityDisplaceNoNewerBlock` fails without the fix. With the fix, the finder's script passed in one run.

**Cost.** Unreadable files take space beyond the share, until they are read or expire.
