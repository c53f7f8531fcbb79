# Seeds, honest faults and the attack matrix on the probe design

## Failed seeds

| seeds | cause | fix |
|---|---|---|
| 2337, 3577, 3993 | A restarted member that could not obtain a batch voted on demand | It answers with its gap instead (98b7b28) |
| 4278 | Free drains refilled once per `purgatory_ms`, here under 4 s, so a domain changed hosts for ever | The refill takes at least 7.5 suspicion timeouts (c43c9f5). The defaults are unchanged. |
| 41 | The checker demanded an answer from a group whose only spare capacity was hostile | It counts correct members and spare domains (26fde22a) |
| 863 | The log began with all clocks ten days behind, and refused requests once they were right | That is the designed behavior, so the simulated operators confirm the time in this case alone |

The options for the vote were tried on one `ProbeTest` case, in which five voters starve two restarted members:

| option | early votes | complaints about a starved member |
|---|---|---|
| Vote after 1 s without progress (before) | 494 | Not counted |
| Never vote before catching up | 0 | 10 of 10 domains |
| The same, and a gap extends a vote's allowance like a header's | Not built: a request would wait for a feigned gap twice | |
| The same, but only by the part above an ordinary gap's second (chosen) | 0 | 0 |

That part applies only while no voter serves the witness, or while q others have overtaken the member. Headers are excused in both cases already.

## Replayed batches

`large-batches` failed 421 of 2,578 requests in groups of 20. Each host stored and authenticated about 39 batches of 64 KiB a round, and executed a quarter of them.
A limit in bytes was rejected, because a correct proposer at peak load sends more than this attacker. Refusing duplicates within a batch would only have
defeated the fixture. Each row has three runs on 8 shared cores. The first three versions ran side by side, and the last one afterwards.

    bin/attack-matrix --replicas 10 --objects 16 --behaviors large-batches --parameter round_interval_ms=70

| version | failed, of 2,500 | median, ms | resident, MiB |
|---|---|---|---|
| Before | 10; 152; 354 | 2,131 to 2,473 | 879 to 1,002 |
| Proposals of a domain in debt are not stored | 41; 179; 199 | 1,722 to 2,392 | 552 to 610 |
| Also a round for each redundant 4 KiB | 0; 0; 0 | 763 to 839 | 405 to 444 |
| The same, beyond the recent useful volume (chosen) | 0; 0; 0 | 525 to 701 | 424 to 470 |

Without that credit, a paused proposer of a hot object would owe over a hundred rounds for a backlog that hedges had served, by estimate. A batch with one new
request is not redundant, so an attacker with a client key, or with requests of its own to propose, pays nothing. That attack was not run.

## A pinned domain's quota

In `pinned-domain-interrupted`, complaints convicted the killed domain 12 rounds after the kill, sooner than an empty bucket can fill. Without any fault it entered
purgatory too. Its validator had 440 queued records: the quota was for the mean of 52 replicas, and it had 300. Quotas now follow the most pinned domain.

## Where the matrix runs

With 40 managers on one 8-core machine, six of six uncaptured runs failed requests, at medians of 1.1 to 1.9 s. A round interval of 100 ms had been expected to
make room, and did not. The matrix therefore uses five 8-core machines for the managers and a sixth for the load.

The counter of `withhold-replies` that was 0 in the simulated matrix was right: with `--hostile-members 2,4`, the only blocked object is one whose witnesses it
ignores. The matrix now has a third object.

## The overload condition

`overload` required a receipt of a burst request in every second, so a latency under 1 s in the first. On a machine of its own the latency was 0.8 to 1.4 s
*before* the burst, and 33 receipts of earlier requests arrived in that second. The condition now counts every receipt, and also requires that some request of
each second succeeds. Goodput still dips at the start: 33 and 50 receipts in the first two seconds, and 1,600 in the third.

## A failure that did not recur

`OperationsIT.membershipChangesCauseNoFailedRequest` had failed once: the new host was not ready after 90 s, and connections to one old host failed. That fits a dead
manager, but its log was gone. Ten runs at load averages of 70 to 160 passed, as did seven on two cores. The test now quotes the managers' warnings.

## Final runs

All at 92e2b5cb, once each. Seeds 1 to 10,000 passed.

### Honest faults

The 15 small scenarios passed on 8-core machines of their own. `overload` passed three times, with medians of 2,078, 2,043 and 2,460 ms against its limit of 2,500.
The eight with 120 managers passed on the otherwise idle 32-core machine:

| scenario | failed requests | result |
|---|---|---|
| `pauses`; `pauses-300-objects` | 0; 0 | p99 921 and 993 ms |
| `pinned-domain`; interrupted | 0; 16 | 300 replicas in 6.7 and 14.0 s |
| `six-domains`; interrupted | 24; 28 | 314 replicas in 7.0 and 10.4 s |
| `thirteen-domains` | 95 | 229 replicas in 5.9 s; failovers of 106 to 119 ms |
| `partition` | None after the heal | Service 2.6 s after the heal, against 1.5 s at bd08d10 |

On earlier commits and beside other work, `pauses` failed 16 and 32 requests, and `partition` took 4.4 and 3.2 s. With 30 managers, a partition ended no later than in 0.1.0.
Both interrupted scenarios once hit no source, because the conviction came after their last kill. They now kill two more hosts.

### The attack matrix

**28 of 60 runs failed.** Four sets of machines each ran 15, and passed 1, 11, 7 and 13. The attack began 12 s into the load, on cold JVMs.

| failure | groups of 7 | groups of 20 |
|---|---|---|
| Correct hosts in purgatory, mostly with failed requests | `fork`, `outrun-members`, `corrupt-snapshot`, `stall`, `false-witness`, `flood`, `valid-flood` | `silent`, `wrong-reply`, `fork`, `forge-receipt`, `select-witnesses`, `feign-gap`, `rotate-hosts`, `starve-members`, `starve-and-probe`, `outrun-members`, `large-batches`, `corrupt-snapshot`, `stall`, `valid-flood` |
| Only failed requests, in groups with at most n - q hostile members | `silent`, `select-witnesses`, `rotate-hosts` | `mixed` |
| Only failed requests, after 15 s in blocked groups | `delay-answers`, `feign-gap` | `delay-answers` |

The last row is a weakness of the protocol, which the simulator shows too. The others point to slow, saturated machines, but no run on faster ones has confirmed that:

- Of 74 correct hosts in purgatory, 70 were on five of the 20 machines. Those five also logged 73 of the 77 s of event loop delays.
- In 23 of the 28 failed runs, the median machine was at least 94% busy. So it was in 8 of the 32 that passed.
- In the `silent` run with groups of 7, the compilers took 44% of a core for each manager before the attack, and the hypervisor 18% of a core on each machine. In a
  rehearsal at 1dc46997, before the ahead-of-time cache, these were 26% and 5%. There `silent` passed with groups of 20. So a regression since then is not ruled out.
- That run failed 246 requests in groups with two silent members, which need all five correct ones. The four such groups with most failures each had two members on the
  slowest machine. However, a group with one silent member and two on that machine failed none.

In 10 domains with 70 ms rounds, 27 of 28 behaviors passed at f93d303e. `mixed` failed 45 requests while 120 other JVMs started beside it.

In the simulator, 24 of 25 behaviors passed with groups of 7 (`feign-gap` failed), and 22 of 22 with groups of 20. One real read-back failed, under `feign-gap`.

The next matrix should give each manager a machine of its own and a warm-up of 30 s.

## Final checks of 0.4.0

Each check ran once at 094eea34, on 29 cores of one machine, several at a time on disjoint cores. No product code changed afterwards.

### Seeds

9,998 of seeds 1 to 10,000 passed, in 28 minutes beside CI, at about 3.4 s of processor time each. On five earlier commits of the same day, 5,275 runs had passed.
`FailedSeedTest` keeps both failures as expected failures.

| seed | failure | cause |
|---|---|---|
| 9857 | `PROGRESS` | All clocks were 72 minutes behind at a new cluster's start, and nearly right for 215 ms before its first commit. The validators' `LogClock` kept the first time, but the followers' took the second. A clock steps back only if the median is behind its *first* proposal, which it was not. Followers then gave each state an age of 72 minutes. They were the majority of the clients' reports, so every request was refused as stale, and log time was not unconfirmed. |
| 1943 | `CAUGHT_UP_BEFORE_VOTE` | The checker is wrong. A restarted member cast four votes at executed height 178. It reopened its copy 43 ms later to [replay a dropped state](bugs/replay-state-versions.md), and then the buffered votes left. `VoteChecker` read height 64 at that time. An instrumented replay with the same fingerprint showed this. The checker was not changed. |

The first guess for 1943, a vote on demand during a catch-up, was wrong.

### Earlier releases

| trial | result |
|---|---|
| `bin/upgrade-trial` from 0.3.0 | Passed; an outage of 20.5 s for 7 managers on four cores |
| From 0.2.0 | Passed; 24.5 s |
| From 0.3.0, in a cluster that 0.2.0 created | Passed; 19.6 s |
| `bin/restore-trial` from 0.1.0 | Passed |

### The scripts that first showed the bugs of 0.2.0

These scripts are outside the repository. 103 cases ran against the release archive, on three to six cores each. Most had C1 only and no warm-up; the two that need C2 had it.
102 passed. The model of the prescription service reported 2,958 of 21,838 results, because it lacked `fill_released` and `next_fill_at_ms`. With those two rules, the same recorded history has no violation.

A second model reviewed all ports. Seven other files were ported first: `copy_count` and learners for spares, a renamed getter, and a download that now resumes, so that its script could not interrupt it repeatedly.
Three cases no longer apply, because the step limit rejects the allocation with which they exhausted one host's heap:

| bug | test that remains |
|---|---|
| [Recovery after a shrink](bugs/recovery-after-shrink.md) | `ServiceFaultTest.aReceiptIsKeptAfterTheGroupHasDroppedItsSigners` |
| [A reused copy](bugs/faulted-copy-reused.md) | `RetirementTest.aCandidateReplacesACopyThatFaultsBelowTheCertifiedCheckpoint` |
| [Unexecuted batches](bugs/unexecuted-batches-in-heap.md) | `CompactionTest.copyThatCannotExecuteKeepsABoundedPartOfItsBatchesInMemory` |

A rehearsal ran five scripts at once on three cores. Most timed out in their set-up, and each took three to five times as long as alone.

### Honest faults with learners

The small scenarios had seven cores each, four at a time, and those with 120 managers 29 cores. Many scenarios expect failed requests. Time ran out before `pinned-domain`, `pinned-domain-interrupted`, `six-domains-interrupted` and `pauses-300-objects`, the soaks, and the attacks on 300 objects at 2,000 requests/s.

As a control, 0.3.0 ran `overload-half-burst` once, on nine cores beside two attacks. It failed too, but narrowly: 17,544 receipts in the burst at a median of 2.8 s, one second without a receipt, and 143 ms to a failure.
So the shared core was slower than in earlier runs, but that does not explain 7,404 receipts and 5 s to a failure. This is probably a regression, and its cause was not found.

In the three other runs with 120 managers, medians were 1.3 to 2.6 s, and `pauses` took 128 ms of processor time a request: 26 of the 29 cores. Saturation probably explains the failures of `thirteen-domains` and `partition`, but no run has confirmed that. `six-domains` replaced 314 replicas in 8.3 s, and `thirteen-domains` 229 in 9.2 s. Neither had restored all copies when it ended.

| scenario | result | certified requests | median, ms | failed conditions |
|---|---|---|---|---|
| `failover` | Passed | 25,748 of 25,800 | 152 |  |
| `domain-disks` | Passed | 7,800 of 7,800 | 404 |  |
| `host-disks` | Passed | 7,000 of 7,000 | 424 |  |
| `long-pause` | Passed | 22,500 of 22,500 | 102 |  |
| `pauses-under-attack` | **Failed** | 8,620 of 9,000 | 866 | requests that failed for overload: 13; failed requests from 19000 to inf ms: 92 of 5138 |
| `all-disks` | Passed | 4,639 of 7,200 | 1,749 |  |
| `starvation` | Passed | 8,496 of 29,000 | 5,000 |  |
| `overload` | **Failed** | 9,992 of 200,866 | 5,000 | burst: 199362 sent, 8563 certified with p50 4165 ms, 105996 refused as overloaded, 1 seconds without a receipt; median from 20000 to 40000 ms: 3927 ms to a receipt, 5043 ms to a failure; failed requests from 43000 to inf ms: 14 of 604 |
| `overload-four-managers` | Passed | 15,456 of 200,284 | 5,000 |  |
| `overload-half-burst` | **Failed** | 8,834 of 101,518 | 5,000 | burst: 100018 sent, 7404 certified with p50 4551 ms, 34007 refused as overloaded, 15 seconds without a receipt; median from 20000 to 40000 ms: 3889 ms to a receipt, 5026 ms to a failure; failed requests from 43000 to inf ms: 5 of 599 |
| `no-quorum` | Passed | 2,972 of 5,500 | 599 |  |
| `one-survivor` | Passed | 2,277 of 2,500 | 649 |  |
| `early-release` | Passed | 5,484 of 5,500 | 149 |  |
| `move-back` | Passed | 5,000 of 5,000 | 101 |  |
| `all-disks-empty` | Passed | 475 of 3,000 | 5,000 |  |
| `all-disks-damaged` | Passed | 483 of 3,000 | 5,000 |  |
| `six-domains` | Passed | 6,670 of 7,000 | 2,594 |  |
| `pauses` | Passed | 12,000 of 12,000 | 1,318 |  |
| `thirteen-domains` | **Failed** | 8,546 of 10,000 | 2,250 | failed requests from 25000 to inf ms: 2 of 4879 |
| `partition` | **Failed** | 1,752 of 8,000 | 5,000 | the first second's requests ended 5983 ms after the heal; failed requests from 68000 to inf ms: 23 of 1136 |

### The attack matrix with learners

The defaults: 10 domains, 3 of them hostile, and 12 groups of 7. Captured groups had four members. Three runs at a time had nine cores each. The matrix with 40 domains did not run.

`corrupt-snapshot` corrupted 24 history items but no chunk, presumably because learners need no transfer from its hosts. One further run with `--parameter copy_count=7` passed, with no failed request.

| behavior | result | failed requests of 2,500 | median, ms | p99, ms | longest outage, ms | excluded domains | hosts in purgatory |
|---|---|---|---|---|---|---|---|
| `silent` | Passed | 2 | 173 | 3,998 | 5,000 | 0 | 3 |
| `slow` | Passed | 0 | 181 | 516 | 677 | 0 | 0 |
| `wrong-reply` | Passed | 0 | 89 | 679 | 1,116 | 3 | 0 |
| `equivocate` | Passed | 0 | 88 | 528 | 764 | 3 | 2 |
| `fork` | Passed | 0 | 103 | 662 | 800 | 3 | 0 |
| `covert-fork` | Passed | 0 | 96 | 590 | 1,074 | 3 | 0 |
| `forge-receipt` | Passed | 0 | 129 | 485 | 542 | 0 | 0 |
| `withhold-replies` | Passed | 1 | 149 | 1,579 | 5,182 | 0 | 3 |
| `feign-gap` | Passed | 2 | 234 | 3,843 | 4,492 | 0 | 0 |
| `select-witnesses` | Passed | 0 | 241 | 2,497 | 1,725 | 0 | 0 |
| `delay-answers` | Passed | 0 | 237 | 3,302 | 3,316 | 0 | 0 |
| `feign-overload` | Passed | 0 | 133 | 490 | 648 | 0 | 0 |
| `lag-learners` | Passed | 0 | 135 | 464 | 530 | 0 | 0 |
| `feign-backlog` | Passed | 148 | 253 | 5,000 | 10,299 | 0 | 0 |
| `split-bundles` | Passed | 0 | 124 | 367 | 419 | 0 | 0 |
| `invalid-tags` | Passed | 0 | 134 | 575 | 749 | 0 | 0 |
| `fill-probes` | Passed | 28 | 216 | 5,000 | 3,730 | 0 | 0 |
| `rotate-hosts` | Passed | 0 | 189 | 1,685 | 2,221 | 0 | 0 |
| `false-endorse` | Passed | 0 | 171 | 489 | 580 | 0 | 0 |
| `false-witness` | Passed | 0 | 188 | 497 | 518 | 0 | 0 |
| `starve-members` | Passed | 0 | 205 | 679 | 841 | 0 | 0 |
| `starve-and-probe` | Passed | 0 | 363 | 1,084 | 1,099 | 0 | 0 |
| `outrun-members` | Passed | 0 | 519 | 2,313 | 2,163 | 0 | 0 |
| `hold-vacancy` | Passed | 0 | 183 | 614 | 607 | 0 | 0 |
| `large-batches` | Passed | 0 | 533 | 1,925 | 1,760 | 0 | 0 |
| `withhold-data` | Passed | 0 | 243 | 615 | 622 | 0 | 0 |
| `corrupt-snapshot` | **Failed**; counters at 0: ['corrupt-snapshot.chunks_corrupted'] | 0 | 177 | 466 | 481 | 0 | 0 |
| `false-accuse` | Passed | 0 | 274 | 767 | 728 | 0 | 0 |
| `frame` | Passed | 0 | 158 | 514 | 576 | 0 | 0 |
| `steer-placement` | Passed | 0 | 165 | 622 | 763 | 0 | 3 |
| `stall` | Passed | 0 | 153 | 453 | 497 | 0 | 0 |
| `flood` | Passed | 0 | 403 | 1,352 | 1,537 | 0 | 0 |
| `valid-flood` | Passed | 0 | 423 | 1,362 | 1,525 | 0 | 0 |
| `mixed` | Passed | 0 | 282 | 1,645 | 1,825 | 1 | 1 |
| `wrong-reply`, captured | Passed | 0 | 93 | 1,753 | 1,885 | 3 | 0 |
| `equivocate`, captured | Passed | 0 | 91 | 1,194 | 1,329 | 3 | 2 |
| `fork`, captured | Passed | 0 | 200 | 2,062 | 2,228 | 3 | 0 |
| `covert-fork`, captured | Passed | 0 | 100 | 875 | 1,144 | 3 | 0 |
| `forge-receipt`, captured | Passed | 0 | 118 | 917 | 1,060 | 3 | 0 |
