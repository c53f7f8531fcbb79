# Open bugs of commands and monitors

**Found by** models, on real processes of 0.4.0 and in a browser. No fix was attempted for 0.5.0, for lack of time.

| how it shows | cause | expected failure |
|---|---|---|
| A concurrent removal voids a signed change | The log records a refusal that is only temporary; the fix is a new rule of the log | `RemovalBudgetTest` |
| A clock that is 0.7 s ahead fails requests with a lifetime of 2 s | `computeDeadlineMs` corrects only a lag | `LogTimeEstimatorTest` |
| `CordonStorageSlow` misses a slow disk | It measures a backlog, and no metric has the duration of syncs | `SlowDiskAlertTest` |
| The page of a host that restarts during a stall says "Serving" | Replayed commits count as recent | `HostHealthTest` |
| The page is green despite missing domains, a purgatory or a latency of seconds | `PageModel` and `HealthSummary` do not read those values | `HealthSummaryTest` |
| An event has the time of a restart | `EventTimeline` uses the time of the update | `EventTimelineTest` |
| A page that is opened during recovery never refreshes | It is plain text | `MonitoringServerTest` |
| Two concurrent calls of `change submit` both exit 0 | The log cannot tell the callers apart | None: a race of two processes |
| A dead manager's page marks only its banner as stale | `status.js` changes nothing else | None: it needs a browser |
| `cluster down` leaves managers that were started by hand | Not examined | None |

**A wrong guess.** In the simulator, a member of five with syncs of 1.5 s kept its replica for 60 s. So the test of the alert uses the backlog that was measured on processes.
