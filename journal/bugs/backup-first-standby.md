# A backup asked only each domain's first standby

**Found** by a model, testing real processes. In 4 domains of 3 hosts, the first standbys were drained and stopped. The cluster served, but `backup` failed in two of two runs.

**Cause.** `BackupDownloader` always took the first of a list that is sorted by the standbys' index, and remembered no failure.

**Fix.** It asks every standby. `HedgedCalls` adds a host after each failure or 500 ms, the interval of state queries, and asks hosts that timed out last.

**Tests.** `BackupDownloaderTest.theOnlyRunningHostSuppliesTheProofAndTheCheckpointWithoutBeingAMember` fails without the fix, and `pausedHostsDoNotBlockTheDownload` covers paused hosts.
The finder's two reproduction scripts exit 0. With 2 of 12 hosts paused, 8 backups of 20 objects took 187 s and none failed; the finder had measured 860 and 918 s, with 2 failures.

**Cost.** Hedged queries can repeat work. That load was not measured.
