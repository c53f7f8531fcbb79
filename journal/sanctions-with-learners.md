# Displacement and sanctions with learners

The probes and the placement rules were built when a replacement needed a transfer, and a group's last correct member could hold the only copy. A model went through their open failures again with learners.
Times are simulated and of one seed, unless a run on processes is named.

## Partial partitions

In 0.3.0, five members that reached only one other domain gave no receipt while the cut lasted. The first guess was that the log needed a new input. It does not: clients fall back to learners, those ask the witnesses, and the members are displaced.

- `PartialPartitionTest`, in six variants, one-way cuts included: displaced after 6.0 to 6.9 s. Only requests of the first 2 s failed.
- Sixteen managers with a packet filter, a cut of 60 s, one run: no request failed, and the slowest took 4.3 s.

## Learners that do not sign

| signal | verdict |
|---|---|
| Missing votes in the log | A learner can vote and still not sign |
| Endorsers' checkpoint reports | Validators drop them once the hostile learners' reports have certified the checkpoint |
| Witnesses probe learners | A learner can answer witnesses and no proposer |
| **A member complains for 20 s** | Built. Proofs end within 30 s. |

A hostile member can make that complaint falsely. So it gives copies to the first 2f + 2 *ranks*, and not to that many domains, which hostile ones could pass on to correct ones by resigning.

## Members that withhold in turn

Each member had its own tolerated pause of 3 s. Now a complaint leaves every member of the object 1 s, for the next 6 s.

| 13 of 40 domains, with the first ranks | before | after |
|---|---|---|
| All withhold: first receipt; failed requests | 12.1 s; 353 | 9.8 s; 259 |
| Three members at a time, and all ignore clients | Not run | Four displacements, 2.4 s apart; requests of the first 9.3 s fail |

The second run at first never recovered. With no receipt at all, the client's free hedges went to its oldest requests, which thus reached only two members, both hostile. One request now gets them in succession.
It still misses the target of 8 s: the first displacement takes 7 s, because the client must find a correct learner first.

## Feigned gaps

A gap added 1 s to the allowance for a header, so that a captured group could not starve its correct member out of the view. In 24 seeds, feigners mostly stayed until 16 s, and in three until 31 s.
An ordered batch is now on two correct hosts, which serve it. So that extension is deleted, with the rule that kept it from adding up with a pause. The starvation tests pass unchanged.

## Slow syncs

One item can need two syncs, so a member with syncs of 3 s seemed to withhold. It now tells witnesses that a sync is running, which only keeps it out of purgatory.
That option was [once rejected](bugs/pause-purgatory.md) because witnesses cannot check it. A hostile member already had the same escape, by delivering one item every 3 s.

## Pauses: not fixed

After a 2 s pause, a busy host answers 1.5 to 2.3 s late for another 4 s. Lateness was weighted less while the member delivered and its oldest open item was young. Sums of four seeds:

| weight | oldest item | displaced members |
|---|---|---|
| 1 | | 29 |
| 1/3 | 1.5 s | 27 |
| 1/3 | 2 s | 21 |
| 1/3 | 2.5 s | 21 |
| 1/2 | 2.5 s | 28 |

It was not kept: no seed reached zero, and hostile members could have delayed requests three times as long. Under `flood-gaps`, the victims' oldest item grew from 1.4 to 3.7 s, and requests failed until they were displaced. Both need less work on those hosts. Pauses were [fixed later](lateness-under-load.md).

## Repair after a large loss

On 400 machines, 13 silent domains caused 20,000 probe requests a second, and new learners started after 5 to 12 s. A host's objects now ask the same witness in a tick, which has not been measured at scale.
Learners expire without waiting for a final checkpoint, which a silent member prevents. `CopysetRepairTest` models the rest, with 6 s for each transfer:

| lost domains | variant | f + 3 copies | all copies | votes a round, from 1,880 | copies on the fullest host |
|---|---|---|---|---|---|
| 1 | Before | 0 s | 19 s | 1,984 | 23 |
| 1 | A bundle's objects share their new host | 0 s | 50 s | 1,884 | 29 |
| 1 | **Up to four above the least loaded** | 0 s | 44 s | 1,890 | 26 |
| 13 | Before | 116 s | 141 s | 3,031 | 35 |
| 13 | Shared hosts, and urgent up to f + 3 | 19 s | 142 s | 2,382 | 40 |
| 13 | **Up to four above the least loaded** | 19 s | 141 s | 2,433 | 37 |

Shared hosts thus save a fifth of the votes after the worst loss, and make the rebuild after a single loss over twice as slow.

## What stays

- **The timers for slow transfers.** Standbys replay stored commits under the released rules, and a low `copy_count` needs them. Switching them off for learners would add branches and delete nothing.
- **Mass replacement with one learner.** About 490 transfers of 15 s on at most 270 hosts need 30 s before any latency, and 45 s without the standbys. No schedule passes that test.
- **`ReservedVacanciesTest`'s expected failure** has a doubtful premise. After three of seven members are lost, the hostile domain of rank 9 is among the first seven eligible ones, so its seat is not beyond its rank.
  Passing would keep an object without a quorum for 12 s.
