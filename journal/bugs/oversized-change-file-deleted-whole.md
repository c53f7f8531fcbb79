# A change file with most of the history was deleted whole

**Found by** a model that tested the upgrade on real processes with disks of 128 MiB.

**How it showed.** Under 0.4.0, each replaced disk copied its history into one file, because it knew no capacity for its first 10 s. After the upgrade, writes exceeded the capacity of 32 MiB, and two of four hosts fell to 8.6 MiB. On disks that had shrunk, all hosts fell from 28 MB to under 1 MB, and `changefeed --since` failed.

**Cause.** The host split only mixed files with older blocks than the next file to delete, never that file itself.

**Fix.** It splits that file if its deletion would leave over an eighth of the capacity unused. The rule uses the size alone: copied runs can extend the span of the executed ones, so that the file does not appear mixed, and a disk that has shrunk has oversized files of any release. Such a split may take half of the free space instead of a quarter, because a file of nearly the whole capacity exceeds a quarter even on an otherwise empty disk.

**Test.** Both cases of `MixedFilesTest.aFileWithMostOfTheHistoryLosesOnlyItsOldestBlocks` lost every block without the fix. With it, the finder's script passed in one run: all four hosts kept over 31 MiB.

**Cost.** The split can briefly take the disk below its reserve. A file above half of the free space is still deleted whole, with a warning.
