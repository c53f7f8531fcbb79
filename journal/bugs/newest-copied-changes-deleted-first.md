# A history at its capacity deleted its newest copied changes first

**Found by** a model that replaced four disks under load, and then filled the histories to their capacity. The feed had 0 of the 500 changes from just before the replacements.

**Causes.** Files are deleted in the order of their newest blocks. Copied blocks shared files with newly executed ones, and the backfill copies newest first, so the order was reversed. The capacity was also unknown for 10 s after a start, so one file could take most of a small disk's history.

**Fix.** Copied blocks go to files of their own, and the capacity is read before the first write. The format is the same. Files that 0.4.0 has mixed keep their order until they expire.

**Test.** `ChangeStoreTest.deletesTheOldestCopiedBlocksFirst` fails without the fix, for copying before and after the first maintenance.

**Cost.** A second sync for each write while a host copies and executes.
