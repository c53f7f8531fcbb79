# The log's cost with learners, with and without a flood

All runs: 400 one-core machines in 40 domains, 300 objects, 20,000 requests/s, unless noted. The machines lost 8 to 10% of their CPU time to other tenants on average, and a tenth of them
lost a third. Each figure is one trial. Histories were checked, with no violation, but only the last run read the data back.

## First run: states in the heap

**Question.** No attack has run on 400 hosts since each object has 20 copies. With replays limited and a payload of 14,400 bytes, does `flood` or `silent`
fail requests? Where do a request's 4.7 rounds go, and what saturates first on the way to 60,000 requests/s? The validators' load, and the cost of packets, exist only at full size.

The build was work in progress, with 10 million prescriptions. Two limits were new, and were not measured apart. A hostile proposer could make 19 hosts store and vote for any number of
batches of old requests, hence `ReplayFilter`. A hostile validator could fill 61,832 bytes a block, which all 400 hosts apply.

| trial | result | what the metrics and profiles showed |
|---|---|---|
| `flood` from 12 domains, then a lie | 108,646 of 899,495 failed; the liar replaced in 0.22 s; 101 sanctions of correct hosts; median 394 to 1,893 ms | Rounds fell from 15.7 to 4.9 a second. A round's blocks grew from 155 to 500 KB, and applying a commit from 8 to 30 ms. Clients left the slow hostile proposers, each for another host, which doubled the batches of a round. Each further proposing host costs the log 20 votes a round. |
| `silent` from 13 domains | 393,117 of 799,983 failed, with no recovery; last replacement after 36.6 s | Each batch asked 11 to 20 endorsers for storage votes: 20,000 to 55,000 votes/s, and 200 to 400 MB/s of proofs. |
| Ramp | First failures at about 42,000 requests/s; collapse at about 55,000 | The hottest copyset. Its busiest proposer took 1,200 requests/s at 500 µs each, half of that for the request's packet. |

A message costs about 135 µs outside the JVM. From proposal to order takes 305 to 350 ms, execution 6 more, and the receipt 18 to 50 more. At any time 9 to 13 domains were demoted as anchors, because
their validators paused. One host spent minutes fetching batches that were already in its sockets, and fell 9,000 heights behind.

My guess was that pacing caused the latency. It does not:

| pacing | median, ms | |
|---|---|---|
| Adaptive, rounds of 76 to 79 ms | 428 to 441 | |
| Hosts align their phase with the validator | 417 to 442 | Dropped |
| Proposals lead the votes by 0.6 rounds | 400 to 414 | Kept as half a round, at most 40 ms |
| Fixed rounds of 50 ms | 363 to 438 | No reliable gain, and no slack |
| Fixed rounds of 38 ms | 450 to 534 | Only 17 to 22 domains remained anchors |

Changes that followed: a batch asks only for the missing storage votes and a few spares; a repeated vote doubles its interval; a saturated host fetches later; the flood budgets shrink on a busy host; a
validator that keeps pausing hands over to a standby (`PauseMonitor`, 15 handovers in one trial). Only one was measured by itself: counting a bundle's votes by object took a commit from 10.7 to 8 ms.

## Second run: the page store

**Question.** What does the page store cost a one-core machine with the reference deployment's 21 copies of 100 MB? Disk writes cost a virtual machine CPU time
that the development machine does not show. Seven replica hosts suffice.

At 36c709ee and 1,430 requests/s, a host was 66% busy. The page store added about 20 points: 10.4 of garbage collection (2.5 before), 6.5 of reads and 4.6 of writes. A second such run was
wasted on an invalid JVM option that I had not tried locally.

## Third run: 100 million prescriptions

**Question.** Does the reference deployment run with 100 million prescriptions on disk, and with which collector options? Do `flood` and `silent` still collapse,
with 20 and with 28 copies?

Hosts of one trial had different options. Each row includes those above it. Page caches from 96 to 500 MB made no difference, against my guess.

| collector | the JVM's share of the core |
|---|---|
| As tuned for states in the heap | 53.4% |
| A concurrent cycle every 256 MiB, not 40 | 47.3% |
| Mixed collections only of regions under 65% live | 45.2% |
| No concurrent refinement | 44.3% |

| build | trial | failed requests | other figures |
|---|---|---|---|
| Near 3078b30f | `loss-and-lie`, 100 million | 113,566 of 1,699,693 | Loss 4.0 s, lie 0.33 s, copies back after 77 s, 24 sanctions. Background transfers of 550 MB/s saturated their busy sources. |
| | `flood`, 10 million | 134,189 of 900,269 | 130 sanctions. **The changes above did not help.** |
| | `flood`, 28 copies | 491,291 of 901,477 | 12,571 failed before the attack. One host missed the audit. |
| | `silent`, 28 copies | 183,906 of 799,918 | Median 562 ms before the attack; last replacement after 38.6 s. One host missed the audit. |
| dd727338 before a rebase | `loss-and-lie`, 100 million | 2,935 of 1,200,302 | Loss 3.99 s, lie 0.43 s, no sanction, median 396 ms, p99 929 ms. Copies were not back after 50 s. |
| | `silent`, 10 million | 233,248 of 899,946 | No sanction, and slowly recovering. First conviction after 6.6 s, last replacement after 45.9 s. No single vacancy broke P4. |

The second build has three changes, not measured apart: the collector options; a busy source serves one background chunk a second; and a busy host proposes every second round, a saturated one every third.
Its 2,935 failures were all refusals in the hottest object, whose promoted learner became the proposer and saturated.

The default stays at 20 copies: 28 halve the failures under `silent`, but leave no slack without a fault.

## What remains

Every broad fault slows the log to 5 rounds a second, so a request's five rounds and one retry exceed its timeout. Under `silent`, the reconciler took 8.5% of a validator's core and snapshots 3.9%.
It now plans a group without a vacancy only in every fourth slow commit. [One proposer order for a copyset](copyset-rotation.md) would cut the votes, and is untried at this size.

## Fourth run

**Question.** With [requests shed by priority and spread over members](admission.md), does the main job fail no request with 100 million prescriptions, and does every write read back?

**No.** The build was 21a1be34, and every write of both trials read back.

| trial | failed requests | other figures |
|---|---|---|
| `loss-and-lie`, 100 million | 14,831 of 1,098,783; 1,537 before any fault | Loss 3.97 s, lie 0.39 s; 13 members of one correct host displaced; steady median 420 ms, p99 1,957 ms |
| `flood`, 10 million | 104,280 of 1,100,250; half in its first 10 s | 33 sanctions, of two correct hosts; median 405 to 1,186 ms; 15.2 to 5.7 rounds a second |

The main job failed five times as many requests as in the third run. The machines differed too, so this does not isolate the new policy. Four objects had 94% of the failures, and 95% were refusals by a quorum.
Around the loss, the five busiest refusing hosts of one copyset were 0 to 13% idle, while the median replica host was 40% idle. So the load is unbalanced, and a host that must execute a hot object in full cannot shed it to another proposer.
On an average learner, reading pages takes 8.4 of execution's 13.7% of the core, and `pread` alone 6.4.

From reading the code, not from a test: a member refuses every if-idle repeat for 2 s after 60 ms of backlog, and the client counts those refusals toward its quorum. One refusal of a normal attempt then ends a request that has seconds left.
