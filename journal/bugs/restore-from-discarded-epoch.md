# A discarded history's backup could not restore objects after an increase of f

**Found by** a model, on real processes, from an earlier lead. Six domains added a seventh. Five then returned to earlier disks, and added a host.
In both runs, step 5 of the runbook's "Conflicting histories" called their backup "damaged or of another cluster", and 4 of 30 objects stayed without members.

**Cause.** `restore objects` verifies against the running cluster's epochs, which [reject a fork from before an increase of f](certificates-before-growth.md).

**Fix.** `--discarded-history` verifies the backup from the genesis file alone, as the offline commands do without `epochs.json`. It cannot be the default, because a forged fork looks the same.

**Test.** `GrownClusterTest.restoreObjectsReadsAForkedEpochOnlyAsADiscardedHistory` failed without the fix. With it, all 100 writes read back on real processes (one run).

**Cost.** One more option, which relies on the backup's storage.
