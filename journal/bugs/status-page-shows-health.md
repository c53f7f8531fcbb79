# The status page showed health that `status` and `wait` denied

**Found by** a model, in Chromium, on 0.4.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| "Serving" for 2 s after a restart during a stall | Replayed commits counted as recent | The log runs only once the history is confirmed | `HostHealthTest` |
| Hosts of missing domains were active, and objects green, during a stall | Only the log's own reports were read | They are down, and grey | `HealthSummaryTest` |
| A green banner despite a purgatory, missing copies or a latency of seconds | Those values were not read | Each state in which `wait` waits is a notice, and so is a p99 above 2 s | `HealthSummaryTest` |
| A purgatory had the time of the host's restart | Events had the time of the update | It has the entry's start | `EventTimelineTest` |
| A page that was opened during recovery never refreshed | It was plain text | It is a page with the script | `MonitoringServerTest`, `StatusPageIT` |
| A dead manager's data looked current | Only the banner changed | The page turns grey, and the banner stays in view | `StatusPageIT` |
| The focus moved to another host's link | Rows are updated by position | It follows its link | `StatusPageIT` |
| A long client name pushed its rate off a phone's screen | The cell did not wrap | It wraps | `StatusPageIT` |
| The busiest hosts were in name order; a new learner had a retired copy's height | Equal rates; the first copy of the object was used | Attempts break the tie; retired copies are skipped | `ActivityAggregatorTest` |

**Not changed.** The failure rate and the latency are those of the page's host. Other hosts' are in its table of hosts, because one hostile host could otherwise colour every banner.

**Cost.** None.
