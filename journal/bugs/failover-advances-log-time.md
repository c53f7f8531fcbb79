# Validator failovers advanced log time

**Found by** a model, testing real processes. With log time 3 s ahead of correct clocks, 13 validator restarts put it 24 s ahead. A valid
prescription was `EXPIRED`, and an early refill `APPROVED`.

**Cause.** A host whose wall clock was behind log time gave its first block the committed time plus one suspicion timeout. That gap was meant for a restart
of the whole cluster, where it starts the grace period. It also applied to every new validator of a running log, and each step made the next one certain.

**Fix.** `LogClock` never adds time that has not passed. It runs from the start of the process. A cold start that must resume a waiting log without a plausible
wall clock waits until the process has run for one suspicion timeout, so the gap is real.

| option | verdict |
|---|---|
| Add the gap only in a cold start | Not built. Three restarts of the whole cluster drifted by 9 s in the simulator, and those are cold starts. |
| Wait in every cold start of a waiting log | Built and dropped. It would also give every rollback a gap, but eight tests that resume the log within 2 or 3 s failed. |
| Wait only without a plausible wall clock | Chosen |

**Cost.** After a restart of the cluster with wrong clocks, or over 15 minutes of downtime, the log resumes up to 4 s later. No format or rule of the log changes.

**Tests.** `FailoverClockTest.validatorRestartsDoNotAdvanceALogTimeThatIsAhead` and `clusterRestartsDoNotAdvanceALogTimeThatIsAhead` were 20.8 and 9.2 s
ahead without the fix. The finder's script passes at e72bfa38: nine restarts moved log time from 2.5 to 2.0 s ahead.
