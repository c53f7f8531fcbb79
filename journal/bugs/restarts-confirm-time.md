# Restarts ended the refusal after a clock correction

**Found by** a model, testing real processes. Clocks resumed from a shutdown of 10 minutes, and their correction made log time unconfirmed.
After three of four managers had restarted in turn, the cluster approved an expired prescription.

**Cause.** Only the process that had observed the step reported it. Its successor withdrew the domain's report.

**Fix.** While more than f domains report a downtime, every standby whose clock is over 5 s ahead of log time reports it too. Hostile domains alone cannot start that.
A recent `confirm_time` ends it, because a minority of wrong clocks would otherwise keep each other's reports; `MinorityClockTest` guards this.

**Test.** `ClockFaultTest.restartsOfSingleHostsDoNotConfirmLogTime` fails without the fix. The finder's reproduction script exits 0.

**Cost.** Once log time is unconfirmed, more than f clocks that stay over 5 s ahead keep it so until `confirm_time`. The rules of the log are unchanged.

## Corrections while the manager is stopped

If each manager in turn was stopped for its clock's correction, no process observed a step. A model found this by reading, and four real managers then approved an expired prescription.

**Fix.** The log already has the time of the last restart of more than f domains, in `restart_view`. A process that starts within 15 minutes of it reports a step if its wall clock is over 5 s ahead of
its `LogClock`, unless operators have confirmed the time since. Committed log time is no reference, because it trails every clock during a catch-up. No format or rule of the log changes; the fix needs protocol version 3.

**Tests.** `ClockFaultTest.clocksThatAreCorrectedWhileEachManagerIsStoppedHideNoDowntime` was an expected failure, and passes unchanged. `rollingRestartsWithClocksAheadServeAfterAConfirmedOrOldClusterRestart` covers both ends of the rule.
The real managers now refuse, and answer `EXPIRED` after `confirm_time`. With right clocks, the same restarts need no confirmation.

**Cost.** A rolling restart with wrong clocks, that soon after a restart of the cluster or the activation of version 3, stops requests until they are corrected.

## Corrections while more than f managers are stopped

**Found by** a model, testing. After a restart with saved clocks, six of seven real managers were corrected, three at a time, and an expired prescription was approved.
That took rounds of 400 ms and aligned starts. Three runs with uneven starts refused requests.

**Cause.** Each batch is itself a restart of more than f domains, so `restart_view` moved past the starts of its processes.

**Fix.** `Standby` also applies the rule to the restart time of its stored log. Dropping the rule's lower limit was tried first, and failed `MinorityClockTest`: the end of a refusal also renumbers the views.

**Tests.** `ClockFaultTest.clocksThatAreCorrectedWhileOverFManagersAreStoppedHideNoDowntime` failed without the fix, with 6, 7 and 9 domains. The real managers now refuse.

**Cost.** By reading, if the cluster restarts twice within 15 minutes, more than f clocks that are ahead of the resulting log time stop requests until they are corrected.
