# Rolling restarts with clocks ahead stepped log time

**Found by** the model that fixed [the follower's clock](follower-clock.md), as a remainder. All wall clocks stepped 14 minutes ahead, which a running cluster ignores.
After the managers had restarted one at a time, log time was 14 minutes ahead too.

**Cause.** A manager takes a plausible wall clock at its start for a downtime of the cluster. It kept that time although the median ignored it, so the restarts added up to a majority.

**Fix.** That time is provisional for the domain's first 8 proposals. If the median timestamp is then still more than 1 s below the host's time at the first of them, `LogClock` steps back to the median.
Followers count the proposals too. Three rounds can have blocks from before a downtime; the other five are slack, not a measurement.

| option, compared on paper | fault |
|---|---|
| Use the wall clock only if the cold start finds the log stalled | With f domains down, every restart stalls the log. Hostile answers could also make a stalled log look like a running one, and hide a downtime. |
| Follow log time once it advances at the rate of the monotonic clock | A slow catch-up has that rate too |
| Always stay near the median | Every stall would be lost, and so would clocks that NTP corrects one after another |

**Cost.** No format or rule of the log changes. What remains is a [documented limit](../documented-limits.md#clocks).

**Tests.** `FailoverClockTest.rollingRestartsWithClocksAheadDoNotStepLogTime` was an expected failure. It failed without the fix, as did `rollingRestartsOfABareQuorumWithClocksAheadDoNotStepLogTime` and `restartsOfOneHostInEveryDomainWithClocksAheadDoNotStepLogTime`.
On four real processes, in one run each, 0.2.0 ended 840 s ahead and answered `EXPIRED` for a valid prescription; 0917474c was 0 s ahead and approved it.
