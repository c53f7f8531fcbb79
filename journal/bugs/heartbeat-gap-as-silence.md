# With a short suspicion timeout, running hosts were reported unresponsive

**Found by** a model that read `HostMonitor` against the range of `suspicion_timeout_ms`.

**Cause.** The report was due after a quarter of the timeout. The least timeout is 800 ms with the default rounds, and hosts send a heartbeat every 200 ms. A reported member can be substituted, and a reported learner is not promoted. One simulated run with 800 ms had no substitution, so only the report was observed.

**Fix.** The report needs at least two missed heartbeats.

**Test.** `HostMonitorTest.withTheShortestTimeoutAHostIsUnresponsiveOnlyAfterTwoMissedHeartbeats`.
