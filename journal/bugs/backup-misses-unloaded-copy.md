# A backup missed a retired copy that was on disk only

**Found by** a model, on real processes, from an earlier lead. The last holder of two objects of 45 MB had a heap of 128 MiB, so one copy stayed on disk.
In both runs, `backup --allow-stale --source` with that host said "no host that answered has a copy". The check of `restore objects` did see the copy.

**Cause.** A host offered only loaded states, and reported a copy that waits for memory only if it had no feed. With a second source, the backup would have saved an older state without naming this copy.

**Fix.** A host reports that it is loading while a copy on disk stores a height above its offers. The backup then fails for a named source, names any other, and says to raise the heap.
With a larger heap, the same command saved the copy.

**Test.** `HostResourceTest.aRetiredCopyOnDiskIsReportedToBackupsAsLoading` failed without the fix.

**Cost.** If no host has the settled checkpoint, a backup waits a further `--timeout` for each object with such a copy.
