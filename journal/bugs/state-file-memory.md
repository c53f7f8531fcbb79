# A restored state exhausted the heap beside an old copy

**Found by** a model, testing real processes. After `restore objects`, a host with an old copy of 119 MiB and a heap of 256 MiB crashed six to eight times in a minute, and never joined.

**Cause.** A state file counted as 0 bytes until it was loaded, so the old copy stayed in memory. A copy without a snapshot could not be evicted, so each later start read the file again.

**Fix.** The loader first takes the state's size from the file's first chunk, and `MemoryPolicy` then decides whether it is read. A retired copy with only a file can stay on disk.
A candidate whose file does not fit resigns, as it does for a download. A copy is not replaced for missing history during the read, which cannot be cancelled.

**Cost.** One more chunk is read, and the load starts up to one tick later.

**Tests.** `CopyReplacementTest.anOldCopyIsUnloadedBeforeARestoredStateIsRead` and `aCandidateResignsIfItsStateFileDoesNotFitInMemory` failed without the fix. The finder's script passes, with no crash.
