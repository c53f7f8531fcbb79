# Honest faults on real processes

All runs were on one 32-core machine that other work shared, one run each. The scenarios are in
[docs/fault-scenarios.md](../docs/fault-scenarios.md).

The [second round](#second-round) has the current results.

## First results

"Before 074374c" is that commit's change on a slightly older base, and "before 8178bec" likewise.

| scenario | commit | result |
|---|---|---|
| `pauses` | before 074374c | 12,000 of 12,000 certified, p99 638 ms; all ten rounds hit a validator; no conviction |
| `pauses-300-objects` | 074374c | 12,000 of 12,000, p99 1,273 ms; no conviction |
| `pinned-domain` | 074374c | 300 replicas replaced in 7.7 s; no failed request |
| `pauses` | 7711b45 | **Failed** on 28 cores shared with two soaks and other work, load average about 100: 22 hosts in purgatory, 4 failed requests |
| `pauses` | 1361676 | On 28 cores with nothing else: 12,000 of 12,000, p99 985 ms; no conviction. CPU shortage still looks like a fault. |
| `six-domains` | 7711b45 | 314 replicas in 8.6 s; 39 of 7,000 requests failed |
| `pinned-domain-interrupted` | 074374c | 300 + 92 replicas replaced within 12.9 s of their faults; 13 candidates killed; 5 of 7,000 requests failed |
| `six-domains-interrupted` | 074374c | 314 + 106 replicas within 10.9 s; 15 candidates killed; 15 of 7,000 failed |
| `thirteen-domains` | 074374c | 229 replicas in 6.8 s; three validator kills stopped receipts for 349, 311 and 313 ms |
| `thirteen-domains` | 1361676 | **Failed** the 500 ms target: validator kills stopped receipts for 1,452 and 1,431 ms, because the election timeout now grows with the domain count ([why](recovery-at-scale.md)). No failed request after the rebuild. |
| `partition` | 1361676 | No receipt in 60 s; 2.4 s after the heal; no conviction |
| `partition` | before 074374c | No receipt in 60 s; the first second's requests ended 2.6 s after the heal; no conviction |
| `failover` | 074374c | 209 to 316 ms after six pauses, 211 to 338 ms after six kills |
| `host-disks`, `long-pause`, `move-back` | 074374c | No failed request |
| `domain-disks` | before 8178bec | No failed request; replaced within 12.3 s on a saturated machine |
| `all-disks` | 074374c | No conviction; every write read back |
| `all-disks-empty`, `all-disks-damaged` | 074374c | No receipt after the loss |
| `one-survivor` | before 8178bec | 32 replicas in 7.9 s; every write read back |
| `no-spare` | before 8178bec | 1,392 of 1,392 refused without a quorum; none failed after purgatory |
| `overload` | before 074374c | 25,569 of 120,072 certified in the burst, p50 3.8 s; 246 MiB; no conviction |
| `starvation` | 074374c | No conviction; almost nothing certified while starved; no failure from 3 s afterwards |
| `soak` | before e616d5a | **Failed** on availability (defect 5). No violation. |
| `soak` | 5e50988 | **Failed** on heap and disk growth. 107,853 of 108,000 certified; no violation; slowest replacement 20.2 s |
| `soak-compaction` | 23427d1 | Heap, resident memory and disk within their limits. 1,019,573 of 1,080,000 certified; no violation; **failed** on one undecided check |

No soak passed all of its conditions. Growth is over the last 20 minutes, beyond twice the stored state:

| run | live heap (limit 8 MiB) | resident (64 MiB) | disk (64 MiB) |
|---|---|---|---|
| First `soak` | 0.4 to 3.4 | 1 to 12 | 11 to 25 |
| Second `soak` | 1.6 to 10.1 | 6 to 27 | 3 to 81 |
| `soak-compaction` | -12.2 and -6.9 | 2 and 29 | 9 and 14 |

At 60 requests/s the stores do not reach their compaction threshold in 30 minutes, so the disk grows throughout. The second
run also has one step of 33 to 35 MiB on each host with replicas, which matches the snapshot store's 32 MiB reserve file,
added between the two runs. `soak-compaction` was added to observe the plateau, which came after about 8 minutes. The
10.1 MiB of heap is unexplained; that host's stored state grew from under 1 to 2 MiB. The limits were not changed.

In `soak-compaction` the checker exhausted its search budget on one hot prescription with 107 unknown outcomes. The
answers around the reported height are consistent with five of the seven preceding unknown approvals having executed, but
that prescription's whole history is not proven.

## Defects

**1. A slow log looked like a fault** (e616d5a). With 400 ms rounds, 4 s is ten rounds, and a header needs six to reach
the log. 30 of 40 correct hosts entered purgatory. A join was valid for 1 s and took 2 s to commit, so candidates doubled
every 5 s, and 10,000 copies were built and deleted. Items were repeated every 500 ms, so four times each.

- Silence and owed items now count at most 125 ms of a round. Lowering the cap on active time would have been simpler,
  but it would also have slowed the attempts and the auditor's 30 s, and so weakened P4.
- A join may lag ten rounds. Repeats wait eight rounds, and the batch interval follows the round.
- One late answer used to end the excuse that no member had answered, and convict the rest at once. They now get T/2.

**2. Standbys deposed each other in a loop** (f75e20f). 120 managers short of CPU had 5,617 failovers in 200 s, and the run
never finished. Counting ticks did not help: an idle follower ticks on time while its busy validator does not. The
timeout now grows with late heartbeats. A backoff on each takeover was rejected, because repeated real pauses would lose
the 500 ms target. With this and the owed-item part of defect 1, the same scenario had 297 failovers and 146 failed
requests, and three domains still fell silent, which is why silence also counts rounds. The changes were not measured
separately.

**3. Convictions for lateness fed on themselves** (8178bec). On 120 separate machines, 100 MB transfers made further hosts
late until 69 of 630 replicas were left. Deadlines now run eight times slower while more than f domains are late. A cap on
concurrent convictions was rejected: f domains would still be wrecked, and attackers could fill the cap. Only a unit test
covers this change; that run was not repeated with it here.

**4. Overload collapsed instead of shedding** (074374c). A proposer saw only its own queues, and admitted seconds of work
for the other members. Requests now yield to batch verification, are refused after 500 ms in the queue, and the age of
the oldest unordered batch counts as delay. In `overload` the three together raised the burst's receipts from 2,093, with
14 empty seconds, to 25,569. The median of 3.8 s shows that a long queue remains; it was not located.

**5. Doubled purgatory used up the spares** (5e50988). In the soak each domain fails about every 90 s, and an offence is
forgotten after 5 minutes. Entries reached 480 s, 15 of 21 hosts were in purgatory at the end, and 35% of requests were
refused. No promise was broken, since P4 needs a spare. Doubling is now waived while a group at its quorum finds no
candidate.

## Tests that were wrong

- The first `overload` put seven managers with 20 ms rounds on one core. They could barely serve the base load of 50
  requests/s, so the burst was 80 times capacity, and nothing was certified, with no conviction. It became four managers
  and about five times capacity; the old code fails that too. Both one-core scenarios now use C1 only.
- The first `failover` had groups that needed the killed host's replica, and took their 4.3 s outage for a gap in the log.
  The groups are now in other domains. Faults and limit are unchanged.
- `pauses` was given 60 objects when 300 seemed beyond the machine. That guess was wrong: the original passed after the
  fixes, and stays as `pauses-300-objects`.
- `all-disks` failed once while 70 other JVMs started beside it: service was not back 12 s after the restart.
- `ObligationsTest` used 400 ms commits only to refill a budget. Its cluster now has that idle interval; its limits are
  unchanged.
- An early 8-minute soak was starved by other runs from its fifth minute, and showed nothing.

## Second round

One run each. Those at bd08d10 and later were on the 32-core machine, and the others on an 8-core machine each. All conditions held, except where
the row says otherwise.

| scenario | commit | result |
|---|---|---|
| `pauses` | bd08d10; 004ac2e | 12,000 of 12,000 both times, p99 695 and 1,127 ms; nine rounds hit a validator; no removal |
| `pinned-domain` | bd08d10 | 300 replicas replaced in 5.4 s; no failed request |
| `pinned-domain-interrupted` | bd08d10 | 300 replicas in 12.2 s, and 96 more within 13.4 s of their faults; 12 candidates killed; no failed request |
| `six-domains` | bd08d10 | 314 replicas in 7.3 s; 14 of 7,000 requests failed. **It first failed** on [a wrong count](changed-tests.md#changed-scenarios-and-checks). |
| `six-domains-interrupted` | bd08d10 | 314 replicas in 11.9 s; 24 candidates killed; 12 of 7,000 failed |
| `thirteen-domains` | bd08d10 | **The first run failed**, because no kill hit a validator. With six more kills, three did, and stopped receipts for 365, 372 and 377 ms. |
| `partition` | bd08d10 | No receipt in 60 s; the first second's requests ended 1.5 s after the heal; no removal |
| `overload` | bd08d10 | 7,519 of 100,018 certified in the burst; 1.7 s to a receipt and 0.11 s to a failure. **It is marginal**; see below. |
| `overload-four-managers` | bd08d10 | 17,528 of 120,072; 1.5 s and 0.13 s |
| `all-disks-damaged` | bd08d10 | No receipt after the loss |
| `failover` | 2798c60 | 282 to 489 ms after five pauses, 286 to 343 ms after six kills |
| `host-disks`, `domain-disks`, `long-pause`, `move-back` | 2798c60 | No failed request |
| `all-disks`, `all-disks-empty`, `one-survivor`, `no-spare`, `starvation` | 2798c60 | Passed |
| `soak` | 165a129 and the last two memory fixes | 107,819 of 108,000 certified; slowest replacement 20.6 s. Growth: heap 0.4 to 6.3 MiB, resident 4 to 11, disk 0 to 2.5. |
| `soak-compaction` | The same | 1,032,933 of 1,080,000; slowest replacement 23.3 s; every check decided. Growth: heap -12.1 and -7.3 MiB, resident 5 and 28, disk 6 and 18. |

`pauses-300-objects` was not run again.

### Overload

The original `overload` certified 2 of the burst's 100,018 requests. The managers were not idle: they completed about 700
requests/s, each some 10 s late. There were four queues, and the first guess, a queue inside a manager, explained only one.

| queue | evidence | fix |
|---|---|---|
| Admitted calls | 1,100 unanswered calls a host. Admission is several times faster than completion, so the limit on delay acted after seconds of work had entered. | `AdmissionWindow` |
| Copies of a request | 50 requests/s caused 250 batches/s before the burst. A budget of 2,000 hedges is 40 s of that load, and leaving a suspected host was free. | The budget follows the request rate |
| The client's pending table | A refused request waited for budget, which went to the oldest first, or was sent again after 2 and 4 s. By reading, this was the 3.8 s median. | After 3 s of overload it fails at once |
| One host's socket | Every member was suspected for being slow, so all requests went to the one with the fewest failures. Its refusals lagged by up to 4.6 s. | No member is avoided while q refuse |

A window on latency alone was rejected, because members that sign late could shrink it. It binds only while the host's own timers and
tasks are late. Refusing in the client before a send was rejected too: it would defeat the managers' fairness among the keys of one client.

One run each; the first four were on a machine with a load average of 30 to 58, and they differ by a factor of two from run to run.

| version | certified in the burst | median to a receipt | to a failure | seconds without a receipt |
|---|---|---|---|---|
| Before | 2 | 4.5 s | 5 s | 23 |
| Window | 8,938 | 1.7 s | 5 s | 2 |
| Window, hedge budget, early failure for each host | 4,973; 11,881; 10,329 | 1.6 to 2.0 s | 0.25; 0.42; 0.76 s | 2; 0; 1 |
| Early failure across hosts | 8,649 | 1.6 s | 0.12 s | 1 |
| The same on an 8-core machine of its own | 27,556 | 1.2 s | 0.09 s | 0 |
| There, with only authentic requests in the window | 6,043 | 1.6 s | 0.17 s | 1 |
| There, verifying only as many as the window has room for | 13,386 (12,223 on another) | 1.4 s | 0.10 s | 1 |

The first window counted requests that waited for their signature check, so forgeries could fill it; `HostileClientIT` found that. Other
changes landed between the last three rows, so the fall from 27,556 is not located. The condition counts only receipts of the burst's own
requests, so its first second is empty whenever they take more than 1 s. That was the empty second in the one run that was examined.
Of the ten runs with the window, three had a receipt in every second. The last run, with the fix for the socket queue, is one of them, so
that condition is not reliably met. `overload-four-managers` failed in four of its five runs before that fix, and passed its one run after it.

### Soaks

| growth | how it was found | fix |
|---|---|---|
| 32,768 cached client signatures, which take 13 minutes or more to fill at 60 requests/s | Class histograms: 7.5 MB more in byte arrays with 20,000 more entries | The cache has 4,096 |
| A former member's start header pinned a state version and up to 4,096 heights for 16 views | Histograms: up to 11,767 retained heights on a host | Released after 30 s |
| Snapshot segments of 16 MiB, and a 32 MiB reserve | Reading | Both follow the live data; a host of `soak` levels off at 32 MiB |
| Arrays that one burst left in the encoding arenas and the log writers | A heap dump, after a run failed with 10.2 MiB | They shrink |
| The intake's two caches of 16,384 requests | Histograms of the same run | Entries expire after 60 s |

Creating the full reserve at the start was rejected: 120 managers on one machine would write 4.8 GB.

A `soak-compaction` at 1e1b7b5 passed all conditions, with 59,707 of 1,080,000 requests not certified. On average 2.3 of its 7 hosts were in
purgatory. For 92% of those requests, fewer than q = 4 domains were both running and out of purgatory, when the request was sent or for most
of its timeout. P2 and P4 then require the refusal. For 4.7%, exactly four were, and a fault was in progress. The other 3.3% fell in the
last 3 s of an outage. Only a shorter purgatory would reduce them much.

### Power loss

Each run had 14 domains of three one-core machines, 30 objects of 16 MB and 1,000 requests/s. Power loss, which drops unsynced writes, hit three
single hosts, one domain, and then all hosts. Neither run had a violation, an exclusion or an undecided check.

| commit | losses of all hosts | certified | prescriptions read back | convicted after a loss of all hosts |
|---|---|---|---|---|
| Shortly after 130fcf9 | 3 | 132,123 of 175,000 | 55,756 of 55,756 | One domain with 13 replicas, as silent. Its standbys' event loops were late by up to 1.4 s. |
| 004ac2e | 2 | 86,382 of 115,000 | 38,246 of 38,246 | One host with 10 replicas, for a missed obligation; the cause is not located |

Both convictions came about 30 s after the first loss of all hosts. In the first round every such loss convicted 7 to 34 replicas. A single host or
domain still enters purgatory, because its start outlasts the 4 s timeout.

### Restarts

Twelve managers on a core each, with 16 MB replicas and 1,000 requests/s, gave the first receipt 8.9 s after a kill of all, and served every
object after 10.3 s. About 3.3 s went to the JVM and the configuration, 1.2 s to reading the log, 1.5 s to loading snapshots and 2.5 s to
replaying 10,000 heights. The profile is flat: the compilers take 30 to 37%, and class loading 18% of the part before the first event.

On 42 one-core machines the first receipts came 14.9 to 15.8 s after a power loss of all, and the last object served after 20.9 to 23.6 s. The
restart command took 1.6 s of that. Hosts without replicas started in 4 s, and others in up to 11 s. They then replayed up to 20,000 heights
each. The processors were busy throughout, so the disk is not the limit.

| change | gain |
|---|---|
| The compiler's priority is lowered before the genesis file is read, and the TLS key comes from the native library | 5.3, 5.7, 5.3 and 3.9 s to the first event became 5.6, 3.9, 4.1 and 4.0 s, alternating on a busy machine. That is within the noise. The 42-machine run had this change. |
| A snapshot is due after an eighth of the state's size, not a quarter | Half the log to read and replay, by construction, for twice the snapshot writes. On 42 machines the first receipts still took 15.0 s, and the last object 19.3 and 20.8 s. |
| An AOT cache (not adopted) | 4.7 to 5.6 s of CPU became 3.9 s. It needs a training run of 16 s after every build. |

**So the time to the first receipt did not fall**; it was 12 to 15 s in the first round. Only the last object is earlier, from 30 s. Why halving the log
gained so little is not located.

`all-disks` resumes about 3 s after its restart. Its one failure was not reproduced. A start is almost all processor time, so it takes
longer in proportion when the processors are shared.

## After probes and the host scheduler

One run for each commit, on the 32-core machine beside other work. *Load* is the load average at the start and the end. The scenarios with 120 managers need an idle
machine and were **not run**, nor were the soaks.

| scenario | commit | load | result |
|---|---|---|---|
| `move-back` | 3406339 | 42, 95 | Passed |
| | 528274a | 30, 38 | Passed |
| `one-survivor` | 3406339 | 85, 68 | Passed: 32 replicas in 4.8 s |
| `all-disks` | 3406339 | 68, 36 | Passed |
| `failover` | 3406339 | 46, 64 | Passed: 98 to 206 ms after kills, 1,560 to 1,597 ms after pauses |
| `long-pause` | 3406339 | 107, 96 | Passed |
| `starvation` | 8d678f4 | 96, 67 | Passed |
| `host-disks` | 8d678f4 | 34, 39 | Passed |
| `domain-disks` | f8956b5 | 28, 36 | Passed |
| `all-disks-empty`, `all-disks-damaged` | f8956b5 | 81, 28 | Passed |
| `overload` | 8d678f4 | 86, 60 | **Failed** three conditions, with 9 s between two receipts: [guaranteed admission](host-scheduler.md) had no bound |
| | 78a1384 with the fix | 39, 80 | **Failed**: one second without a receipt of the burst |
| | bcafff7 | 58, 57 | Passed: 2.3 s to a receipt. It is still marginal. |
| `overload-four-managers` | 3406339 | 37, 28 | **Failed**: no receipt of the burst in its first second |
| | bcafff7 | 44, 28 | Passed: 1.4 s to a receipt |
| `no-spare` | 3406339 | 95, 85 | **Failed**: 1,392 receipts where it expected refusals |
| `early-release` | bcafff7 | 41, 37 | Passed: no failed request |
| `no-quorum` | f8956b5 | 66, 57 | Passed: 1,392 of 1,392 refused |
| | 528274a | 28, 30 | Passed |

`no-spare` was outdated: the log now releases reachable hosts from purgatory, and the groups had a quorum again after 0.4 s. Its schedule is now `early-release`, which
requires service from 22 s. `no-quorum` requires the refusals, in the same interval as before. Two drafts of it were wrong. Pausing three domains of seven stalls
the log, so no view loses its quorum. Pausing all holders for 33 s is outside P4's conditions, which the testkit reports as a violation.
