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
manager, but its log was gone. Ten runs at load averages of 70 to 160 passed. The test now quotes the managers' warnings.
