# Learners

**At dc5e1f9e the reference load runs again,** now with 0.3.0's guarantee.

**Problem.** 0.3.0 failed 724,811 of 1,100,448 requests on 400 one-core hosts, where 0.2.0 failed none. Its endorsers had no state, so each request cost 50 to 60 KB of proofs.
At most f domains held an object, so erasing them lost confirmed writes.

| option | numbers | verdict |
|---|---|---|
| Endorsers with proofs | One copyset of 18 objects failed its first request at 2,300 requests/s | Kept as the fallback only |
| No endorsements | 0.2.0: a median of 201 ms, no failure | A captured group can forge receipts |
| Groups of 21 | The same copyset reached 7,200 requests/s | The cost is affordable, but groups must have 5 to 7 members |
| [Learners](../docs/learners.md): f + max(5, n) complete copies | Below | Chosen |

## Decisions

| decision | alternative | reason |
|---|---|---|
| A checkpoint is *final* with f + 2 statements, and *settled* with f + 2 complete copies | One state for both | Endorsers can vouch for a checkpoint without holding it. Only deleting history has to wait for copies. |
| A late learner expires, after 60 s or 4 s, and the next domain gets one too | Displace it, as a member | Hostile members can starve a correct learner |
| A former learner keeps its copy until a later checkpoint settles | Delete it with its id | Otherwise sanctions could delete the last correct copies |
| Settling needs min(f + 2, domains with capacity - f) copies | Always f + 2 | A cluster without room would never prune. Counting memory reports too [lost writes](independent-checks.md#finds). |
| The upgrade multiplies `capacity` | An operator change | The old capacities were sized for one spare, so no learner would fit |
| Moves come before refills | The reverse | `HostChurnTest`'s hostile share now peaks at 0.393 and ends at 0.326 |

## Copysets and bundles

Twenty copies cast 2.9 times the votes of seven. Objects that share their hosts can share frames, syncs and votes.

| option | log bytes a round | verdict |
|---|---|---|
| One vote for each batch and copy | 237,181 | Saturated the slower validators in run 1 |
| One vote for each proposer's bundle | 113,464 | Chosen. A warm commit takes 1.46 ms instead of 1.59. |
| Bundles, with four proposers in a copyset | About 73,000, estimated | Four hosts would do all the work for clients |
| Acknowledgements to the proposer | Not built | The log would have to trust the proposer, or verify 15 signatures |
| Truncated digests | Not built | A hostile proposer chooses both batches of a collision |

The sizes are from the benchmarks' `ReferenceLog`. Copysets have a price: 13 chosen domains capture at least 128 of the 300 objects, against 29 with scattered groups. They can destroy none.
The largest payload grew from 22,922 to 61,832 bytes, and floods of full blocks have not run on separate machines since.

In `RequestCostTest`, a request costs about 5 KB between replicas, 3.5 frames, 2.2 vote records and 1.0 verifications of its signature.

## Runs on separate machines

**Question, before the first run.** With 20 copies the log carries about 130,000 votes a second, against 46,000 in 0.2.0, and each host executes 2.5 times as many requests.
Do one-core validators and replica hosts hold 20,000 requests/s through `loss-and-lie` without bundled votes, and where does their time go? One machine cannot answer
that: bytes and packets are nearly free there, and it cannot run 400 managers. One copyset on 80 machines has a fourteenth of the votes, so it cannot either.

**Question, before the second run.** The first run saturated the slower validators, and hedges multiplied the batches of the hottest copyset. Do bundles, one proposal timer for
each host, planning in turns and the admission policy leave enough CPU that no request fails and no correct host is sanctioned? The validators' load exists only at full size.

**Question, before the third run.** The second run collapsed, because the hedge budget limited nothing and the votes exceeded the block quota. Is the full-size log stable
with a budget that counts batches? The quota binds only with 300 objects of 20 copies and rounds of about 150 ms.

Each run is `loss-and-lie` on 400 new one-core machines, with 10 million prescriptions and 20,000 requests/s, and took 79 to 84 core-hours.

| | 1: c0db46fa | 2: 2d8bb0a3 | 3: dc5e1f9e |
|---|---|---|---|
| Adds | Learners | Bundles, admission by credits | A hedge budget that binds |
| Failed of 1.1 million | 11,986 | 932,838 | **0** |
| Recovery from the loss; the lie, ms | 5,640; 92 | 6,148; 421 | **3,951; 181** |
| Sanctions of correct hosts | 210 | 83 | **0** |
| Read-back | Complete | 21,655 of 534,660 | Complete |
| *Before the first fault:* median, ms | 942 | 2,883 | 383 |
| Rounds a second | 5.5 | 6.0 | 12.3 |
| Batches a round, about | 500 | 1,000 | 330 |
| CPU of the median validator; replica host | 53%; 51% | 63%; 64% | 57%; 35% |
| CPU time stolen from the median replica host | 8% | 9% | 0.3% |

No run had a violation. **Run 3 had quieter machines, so not all of its gain is the code's.** It has not been repeated on machines like those of runs 1 and 2.

**Run 1.** A commit cost a validator 27 ms, 29% of it in the reconciler, which now plans stable groups in turns. Objects shared no frames, because each had its own timer.
All but 123 failures were in the hottest copyset, where hedges raised the batches from 240 to 600 a second.

**Run 2** collapsed before its first fault:

1. The hedge budget stored what had been spent, clamped to a capacity that decayed and then grew with each receipt. That forgave one hedge for each receipt. A unit test that was written for a smaller budget found it.
2. Each hedge became a batch of its own, often at a random learner, with 20 votes.
3. A block counted 300 bundled votes, which is 600 batches a round. Validators included more, and the log discarded the excess.
4. Repeats, probes and storage votes followed. The validators' queues held 800,000 records, and the log did not recover.

Now the budget is a token bucket that counts batches, validators include only votes that count and drop old ones, and a congested object gets one batch a round from all its proposers.
These changes were not measured one by one.

**Wrong guesses.** Run 1's hedges were taken for an effect of slow hosts, and left to the admission policy. That refused them only on saturated hosts, and they spread over all objects.
The quota of two votes for each copy assumed one proposer for each object.

**Still open.** A replica host verifies about 800 signatures a second in these runs, 10 for each request, probably because 72,000 sessions do not become warm in 90 s. Rounds take 80 ms, against 45 in 0.2.0.
