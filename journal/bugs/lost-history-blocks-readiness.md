# A lost management history kept every standby from being ready

**Found by** a model that read [the fix for emptied standbys](ready-without-history.md). A cluster that had lost records under 0.2.0 could not finish a rolling upgrade.

**Cause.** Readiness waited for every record, also for those that no host had.

**Fix.** A standby stops waiting when every current and former standby has answered with an empty page, as 0.2.0 does too. It keeps asking. One silent host keeps it waiting, because that host may have the records.

**Test.** `HostMaintenanceTest.aStandbyAwaitsLostRecordsOnlyUntilEveryHostHasAnswered` fails without the fix.

**Cost.** A ready standby no longer shows that the history is complete.
