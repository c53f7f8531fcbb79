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
