# Restarts ended the refusal after a clock correction

**Found by** a model, testing real processes. Clocks resumed from a shutdown of 10 minutes, and their correction made log time unconfirmed.
After three of four managers had restarted in turn, the cluster approved an expired prescription.

**Cause.** Only the process that had observed the step reported it. Its successor withdrew the domain's report.

**Fix.** While more than f domains report a downtime, every standby whose clock is over 5 s ahead of log time reports it too. Hostile domains alone cannot start that.
A recent `confirm_time` ends it, because a minority of wrong clocks would otherwise keep each other's reports; `MinorityClockTest` guards this.

**Test.** `ClockFaultTest.restartsOfSingleHostsDoNotConfirmLogTime` fails without the fix. The finder's reproduction script exits 0.

**Cost.** Once log time is unconfirmed, more than f clocks that stay over 5 s ahead keep it so until `confirm_time`. The rules of the log are unchanged.

**Open,** by reading. If each manager in turn is stopped for its clock's correction, no process observes a step, and the downtime stays hidden.
`ClockFaultTest.clocksThatAreCorrectedWhileEachManagerIsStoppedHideNoDowntime` is an expected failure.
