# A backup asked no spare or former member

**Found** by a model, testing real processes. A backup failed while a spare had the whole object.

**Cause.** `BackupDownloader` asked only members for chunks.

**Fix.** It asks members, candidates and former members, and after the timeout all other hosts. The same change [asks every standby](backup-first-standby.md).

**Test.** `BackupDownloaderTest.theOnlyRunningHostSuppliesTheProofAndTheCheckpointWithoutBeingAMember` fails without the fix. The finder's reproduction script exits 0.

**Cost.** A missing object is requested from every host. That load was not measured.
