# A backup asked too few hosts

**Found** by two models, testing. A backup failed while a spare had the whole object, and while the cluster served without each domain's first standby.

**Cause.** `BackupDownloader` asked only members for chunks, and always took the first of a list that is sorted by the standbys' index.

**Fix.** It asks every standby, then members, candidates and former members, and after the timeout all other hosts. `HedgedCalls` adds a
host after each failure or 500 ms, the interval of state queries, and asks hosts that timed out last.

**Test.** `BackupDownloaderTest.theOnlyRunningHostSuppliesTheProofAndTheCheckpointWithoutBeingAMember` fails without the fix. The finders' three reproduction
scripts exit 0. With 2 of 12 hosts paused, 8 backups of 20 objects took 187 s and none failed; the finder had measured 860 and 918 s, with 2 failures.

**Cost.** Hedged queries can repeat work, and a missing object is requested from every host. That load was not measured.
