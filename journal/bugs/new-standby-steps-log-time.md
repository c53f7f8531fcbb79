# New standbys stepped log time to the clock of their start

**Found by** a model that tested [the fix for rolling restarts](rolling-restart-steps-log-time.md) on real processes. Two of four domains restarted host by host with clocks 14 minutes ahead.
One change then gave both other standbys. Log time stepped by 840 s, and a valid prescription was `EXPIRED`.

**Cause.** Only proposals ended the provisional time of `LogClock`, and a host that is not a standby sees none.

**Fix.** On such a host, each later log time in the feed counts as a proposal. A feed that lags can make the clock step back too far, but it then follows committed log time, and stamps no block meanwhile.

**Test.** `FailoverClockTest.hostsThatBecomeStandbysTogetherIgnoreClocksThatWereAheadAtTheirStart` failed without the fix.

**Cost.** No format or rule of the log changes.
