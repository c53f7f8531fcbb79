# `set_standbys` accepted hosts that had never started

**Found by** a model, on real processes. The change stalled the log, so no change could undo it.

**Cause.** The check counts every host that is not down, and a host that was never heard was reported down only after its grace period.

**Fix.** From protocol version 5, an added host is down until its domain reports it. Its conviction still waits for the grace period.

**Test.** `HostReportTest.addedHostsBecomeTheStandbysOfTwoDomainsOnlyAfterTheyAreHeard` failed without it. `ChangeDriver` now reports added hosts, as a validator does.

**Hosts of the genesis.** One that has never started counts as up during the cluster's first grace period, as does one that has not returned after a restart of the cluster. The log cannot tell, because a host without a copy submits nothing. So `prepare` and `submit` count a new standby that does not answer them as down. `RunningCopyChecksTest.hostsThatDoNotAnswerBecomeTheStandbysOfOnlyFDomains` failed without that. An operator who cannot reach the new standbys of over f domains needs `--allow-stall`.

A model then stalled the log by keeping a silent standby as the only one of its domain. So every silent host of a changed list now counts as down. `standbysThatDoNotAnswerRemainTheOnlyOnesOfOnlyFDomains` failed without that.

**Cost.** An added host gets copies only after it has started.
