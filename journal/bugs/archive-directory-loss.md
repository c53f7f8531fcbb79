# An archive continued without its directory

**Found by** models, on real processes. After a rename of its directory, `archive --follow` created the directory again and went on with the next segment number. `verify` then accepted an archive without its first segments, which no restore accepts.

**Cause.** The writer keeps its manifest in memory, and a write creates missing parents. `verify` began at the lowest segment that it found.

**Fix.** Before each commit, the path of `lock` must lead to the open file, and the newest subdirectory must have every segment. The first check is repeated after the commit. `verify` begins at the first number of the lowest subdirectory.

**Rejected.** Checking all subdirectories in the writer would stop it while an operator deletes an old one. The loss of a whole first subdirectory looks like that documented deletion; only a restore, which knows its backup, can tell them apart.

**The same mistake elsewhere.** `Files.exists` answers false after an I/O error. These handlers of the commands' files were read:

| place | an error led to | now |
|---|---|---|
| `ArchiveFiles.isPresent`, `findFirstSegment`, `readMessages` | A new archive over the old one, or "does not exist" | The error |
| `BackupDirectory.readUncertifiedState`, `omitObjects` | An uncertified state taken for a certified one; an object accepted as lost | The error |
| `ClusterInitializer.checkEmptyDirectory`, `ChangeFiles.checkAbsent`, `ClientKeyDirectory` | Writing over files, or a second key | The error |
| `StagingDirectory`, `ExportFile`, `ObjectRestorer`, `EpochFileUpdater` | Only an empty directory is deleted; the move does not replace; the file is written again | Unchanged |
| `BackupWriter`, `BackupDownloader`, `Indexer.addHorizon` | A retry, or exit status 1 | Unchanged |

**Tests.** `ConsumerFaultIT.anArchiveWhoseDirectoryDisappearsEnds`, `anArchiveWithoutItsFirstSegmentIsNeitherValidNorContinued` and `anUnreadableFileOfABackupIsNotTakenForAnAbsentOne` failed without the fix. Both of the finders' scripts pass.

**Cost.** Up to 1,000 `stat` calls for each commit, every 3 s.
