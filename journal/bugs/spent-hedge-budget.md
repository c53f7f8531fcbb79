# A hedge budget that binds failed requests

`dc5e1f9e` made the hedge budget bind. `FullBlockAttackTest` then failed, and several rules turned out to have relied on unlimited hedges.

## A blocked object

That test's runs, with one part of the commit disabled at a time. Three requests time out before the view change in any case.

| variant | failed requests, `silent` | `silent+valid-flood` |
|---|---|---|
| `dc5e1f9e` | 21 | 8 |
| A recent receipt does not count as answering | 21 | 8 |
| The first hedge may go to a learner | 23 | 6 |
| No budget | 3 | 3 |
| A slowed batch costs three rounds | 4 | 4 |
| Chosen: it costs more only under congestion, and a probe's first hedge is free | 3 | 3 |

The oldest requests spent the budget on all ten copies. Each proposer's debt then outlasted the view change, and requests that probed a silent member stayed there.

## Proposers that drop requests

`LargeBatchHedgeTest`: scripted hosts, one seed, batches of 16, a latency of 1 s. The table has the failures of 10,000 requests.

| leading members, and the share that they drop | 2, 30% | 2, 90% | 2, all | 4, all | 4, 90% |
|---|---|---|---|---|---|
| No budget, and a recent receipt does not count as answering | 0 | 0 | 0 | 0 | 239 |
| The choice above, with the 2 s of a lost request counted from its first send | 360 | 1,750 | 214 | 1,016 | 6,051 |
| Also: only the first attempt must be overtaken by a margin | 0 | 0 | 214 | 1,016 | 3,344 |
| Chosen, also: an object without receipts makes later hedges wait only 400 ms | 0 | 0 | 0 | 0 | 3,344 |

Ending a recent receipt's effect after 1 s of silence, or hedging probes after 400 ms, gained nothing. The last column is open:
`fourProposersThatDropMostRequestsFailNoneAtALatencyOfOneSecond` is its expected failure.
Without faults, 20,000 requests in 2,000 batches with a log-normal latency around 1 s cause 359 hedges before these changes and 360 after.

## 0.3.0

Its budget also forgave hedges whenever its capacity decayed. Driven alone with Poisson arrivals, it granted 3.1 to 3.7 times the documented hedges at 100 to 900 requests/s
for an event loop. At 20 and from 1,250 requests/s the capacity is constant, and the budget held.
