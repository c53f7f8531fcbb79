# Mass replacement with learners

**Problem.** With 13 of 40 domains `silent` on 400 machines, the last replacement came after 45.9 s, although seven complete copies of each object survive.

## Causes

My first guess was that promotion was too strict. It was, but only a model shows that. The history of a later trial, whose last replacement came after 26 s, shows other causes:

| cause | evidence | change |
|---|---|---|
| `silent` keeps sending blocks, so its domains are found late one by one | From 6 to 26 s in that trial. No group had three hostile members after 12 s. | None in placement |
| A blocked group certifies nothing, so its silent learners looked current | 50 of 691 promotions went to them, all in the first 10 s | A learner must have reported the latest checkpoint with q reports. A blocked group gets that checkpoint earlier. |
| A lagging learner was asked for a join, which it cannot send, and was then moved to another host | In the model | One that still reports is promoted last, and keeps its copy |
| A domain's background copies all waited for its emptiest host | In the model | Any idle host up to the median takes one |

## The model

`RepairModel` runs the real state machine with 400 hosts and 300 objects. An urgent transfer takes 3 s (6 s with lag), a background one three times that, and sources never limit. With 13 domains lost, rounds take 200 ms.
Times count from the conviction. Each is one run of one ranking.

| | 9db95b8d | 85e86af9 |
|---|---|---|
| 13 domains lost, 70% of the hosts up to 12 s behind: all groups whole | 57.8 s | The same commit |
| The same: 15 copies of every object | 69.8 s | 70.0 s |
| The same: transfers started in 90 s | 2,589 | 1,693 |
| The same: the reconciler's share of a core, in the first 20 s; in 90 s | 6.0%; 3.4% | 2.1%; 1.3% |
| 13 domains lost, no lag: 15 copies; 16 copies | 18.0; 21.2 s | 15.0; 18.0 s |
| The same: the reconciler | 2.9%; 1.3% | 2.1%; 1.0% |
| 300 members lost: all copies back | Over 90 s | 55.3 s |

The shares are wall time on a busy machine, and varied by a factor of two between runs. **The target of 1% is missed.** With 30% of the hosts behind, the last object reached 15 copies later than before, after 77 s
against 51 in an intermediate build. That model did not reuse former holders' copies, and the case was not repeated. On machines, busy sources limit background transfers.

## Failures

- Promoting every learner that had reported within 10 s admitted the stalling ones of `ReplacementTest`. It must have reported since it fell behind.
- Reordering requests by each object's present number of copies shortened the time on proofs by 5%. That was not worth a further priority.
- Copies beyond f + 3 were first limited by the cluster's budget, which stalled hostile transfers can fill. They now need an idle host.
- Marking a host as failing after a vacancy's 10 s delayed the attempts that pass stalling domains.

The attempts, early spares and reserved vacancies remain. A low `copy_count` needs them, and so does the replay of released protocol versions.

## Two expected failures

- `withOneLearnerAFloodDelaysNoMassReplacementBeyondThirtySeconds` needs 487 transfers of 15 s, so a host has time for two. The 189 correct replica hosts take 378, and 486 with all second and third standbys.
  Only transfers to the validators' hosts, with almost none wasted, could pass it. It stays as the limit of `copy_count: 8`.
- `aGroupWithoutAQuorumGainsNoHostileMemberBeyondItsRank` was wrong. After its three losses, hostile rank 9 is among the first seven domains, so four hostile members are correct. It now uses ranks 10 and 11, and still fails.
  The log cannot tell slow correct transfers from false progress reports. Waiting the test's 12 s, after 4 s of detection, would exceed the 15 s in which a blocked group must recover.
