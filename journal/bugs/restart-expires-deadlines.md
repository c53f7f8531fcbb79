# Clients signed expired deadlines after a restart of the cluster

**Found by** a model, running the `all-disks` scenario on four cores. 685 requests failed with "a copy was ordered after the deadline", some of them 0.8 s after they were sent.
Requests that had been sent earlier succeeded.

**Cause.** A standby told clients the log time as that of its last commit, plus the time since it had applied that commit. A restart replays the commit, so the sum lacked the downtime.
If 2f + 1 domains answered before the log resumed, a client set its estimate back by the downtime. The old certified state then looked recent, so the client also
stopped asking for a newer one, and signed expired deadlines until its next regular query.

**Fix.** While its last commit precedes the start of the process, a standby reports the clock that stamps its blocks. That clock has counted the downtime if the wall clock is plausible.

**Test.** `RestartDeadlineTest` fails without the fix. Its first version passed, because simulated managers connect before a client has asked 2f + 1 of them. It now delays
their connections by 2 s; the real ones elected their last validator 4 s after the first start.

| `all-disks` on four cores, one run each | failed, of the 1,673 requests that must succeed after its two restarts |
|---|---|
| 0.2.0 | 336 |
| Before the fix | 542 |
| With it | 0 |

On eight cores the managers start sooner, and the scenario passed without the fix.

**Cost.** None in format or protocol.
