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

The first simulation was misleading. It charged a batch's execution to one event, which stopped the log for a second. Calls are now charged one event each.

## The onset, fairness and spreading

That policy left a p99 of 1 to 2 s, a slow onset, and failures of other clients beside a dominant one. With one core for each of seven managers, its p99 was 4.6 s at 40,000 requests/s.
Rows are single simulated runs with 7 hosts and a capacity near 460 requests/s, or with 40 hosts and 800 (400 for one object).

| change | result |
|---|---|
| A surge defers old calls, and the client limits its pending requests to those at the last refusal | Four times the load: a p90 of 4.1 s. One object's goodput swung between 250 and 490. |
| The client earns 1.5 sends a receipt; ordinary calls keep the large window | One object: about 440. The p90 stayed at 4.5 s. |
| **A slow proposer is left only for an idle one** | A p90 of 1.0 s, and no failure beside a dominant client. Clients had moved on, so each proposer's surge ended and it served its oldest calls. |
| The newest call first, 150 ms of waiting, half the floor | A p99 of 0.9 to 1.1 s in 60 s |
| An execution lag of 60 ms counts as saturation, instead of 100 | 0.73 to 0.85 s. The tail was shed requests that another member then took. |
| The same with 40 domains | **Failed:** 550 of 800, and 210 of 400. A target of 400 ms is below the latency of a busy log. |
| A target of at least 500 ms without batching; of 600 ms | 623; 761 of 800. Seven domains then have a p99 of 0.94 s. |
| The client paces its credits | One object on 40 domains: 328 before, 399 after, in runs of 12 and 14 s |
| A surge is measured against the recent peak of receipts, not their current rate | A 2 s pause failed 41 to 243 requests for 5 of 8 seeds before. After, one or two seeds have one timeout. |
| Unordered batches are proposed anew after a heal; a blocked proposer takes no hedges and few calls | The p99 in the third second after a heal: up to 1.1 s before, under 0.27 s for four seeds |
| Real processes on 32 cores: spreading from batches of 40 instead of 64 | **Failed:** a peak of 36,000 under a profiler, and 49,000 failures. Saturation enlarges batches, so probably every object spread. |
| Spreading only as far as it balances the members | 49,500 and no failure; 0.3.0 gave 59,200. Without it, 45,400 to 55,400 and 3,000 to 14,000 failures, against 61,200 to 74,000 on another machine. |
| A saturated proposer sends a batch every 100 ms | 50,300, with failures. Removed. |

Sending at most one packet in 8 ms to a host, and the later fallback to learners, were not measured by themselves.
After a pause of the log, two requests got deadlines 1.4 s early, probably from the old log times of its first commits. A client now believes a fall of log time only after 2 s.

## What remains

- **Capacity.** The guess that the credit window lowered it was wrong: with states in memory, one-core managers served about 18,000 requests/s, as 0.3.0 does. With states on disk they serve 10,000 to 14,000.
  At the peak a request costs 447 µs against 327.
- **The real p99** was 0.6 to 0.9 s in most seconds after the onset with states in memory. It is now [1.2 to 3.5 s](earlier-performance.md#overload) over 60 s with a killed domain, and the cause is not known.
- **Fairness.** If the other clients' load rises 2.7 times as a dominant client starts, some of their requests failed for 1 of 8 seeds.
- Voters enforce no credits. `SigningQueue` keeps its own window, because no host sees that the client's processor is the limit.
