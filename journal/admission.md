# One admission policy

## Problem

On 400 hosts, the goodput of 0.3.0 fell from 93% of the load to under 1% within 50 s. Its proposers had six separate limits, of which the main one began at 4 s of backlog.
Clients repeated every slow request after 2 s, and callers learned only "unknown". [The policy](../docs/overload.md) replaces those limits.

## Options

Unless a row says otherwise, it is one simulated run: 10 one-core hosts, 6 objects, a service that takes 2 ms, a capacity near 570 requests/s, and 1,000 to 1,150 offered.
Each row includes the changes above it that were kept.

| change | result |
|---|---|
| A window of 1.5 s of receipts, and a CoDel queue before it | Goodput under 130, and 46 management records. Copies lagged by over 1 s, refused as unavailable and so emptied the queue that was to detect the overload. |
| A lagging copy withholds credits in place of refusing; a smaller window on busy hosts | 340 to 570, but 20 s until failures were quick. Clients moved from member to member, and each began a new queue. |
| A refused request goes only to idle members | Little change. Counting the sends by cause showed that most repeats were the free ones after 2 s. |
| Hedges, too, go only to idle members | 510 to 560 after 12 s |
| The same with real processes, 7 managers on 2 cores, and a fixed target of 450 ms or 8 rounds | **Failed.** About 1,700 requests/s where 0.3.0 gave 3,600, and 10 to 20% still failed after the load had fallen to 1,000. The latency without a backlog was near the target, so the window shrank and stayed small. |
| Targets that are multiples of the measured latency; the small window only above 30% of refusals | Real processes: about 3,200, and no failure 3 s after the load fell |
| A clock of progress that counts the gaps between receipts, not ticks | Steady after 6 s. Large batches had made an overloaded object look stalled. |
| No admission while any call is older than the target | Worse: batches merged further. Removed. |
| The small window whenever execution lags by 400 ms; delayed free retries beside a dominant client | With one client at 60% of 700 requests/s on 7 hosts, the others' failures fell from 389 to 32 of 5,000. The two were not measured apart. |
| Only a growing queue is standing, after 2.5 s | A 2 s pause of four hosts at 380 requests/s: 40 failures before, none after, and 2 with the earlier limits |
| No gap of 1.2 s or more counts as progress, and a 4 s wait alone is no overload | Real processes, 10 managers on 2 cores, three paused: 200 failures before, none in two runs after |
| One request tests a refusing member, not all that are shed; no free hedges while shedding | The `overload` scenario: a median of 5,029 ms to a failure before, 150 ms after. Refusals took seconds, so each expiry of the client's memory probably multiplied the load. |

## What remains

- **Latency against goodput.** With real processes, [goodput under overload](../docs/performance.md#overload) is 66 to 90% of the build's own peak, and below that of 0.3.0. The simulated service's cost
  is per request, so `OverloadTest` does not show this. The probable cause is that a smaller window makes smaller batches. A factor of 3 for `Target.OVERLOAD` was not tried.
- **The onset.** For some seconds an overload looks like a cold start or a pause. Each rule that shed sooner failed requests in one of those, so the first 3 to 6 s are slow.
- **The first simulation was misleading.** It charged a batch's execution to one event, which stopped the log for a second. Calls are now charged one event each.
