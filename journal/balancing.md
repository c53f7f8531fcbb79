# Balancing by load

**Problem.** The hottest object draws 5% of all requests. Its copyset saturated while the median host was 40% idle, and an added host stayed empty.

| option | numbers | verdict |
|---|---|---|
| Copysets with equal domains, between which whole objects move | With 14 sets of domains, 13 chosen ones capture 107 to 128 of 300 objects; with 7 pairs, 128; with 2 sets, all. A local search on three model placements. | Pairs give a hot copyset only one partner |
| Move single objects within each domain | One further vote and frame a round for each split, by counting | Only for a large imbalance |
| **Move whole bundles within each domain** | 1,920 votes a round before, 1,909 after | Chosen. It needs no other initial placement. |

I had expected that moves need equal domains. But a round costs one vote for each pair of proposer and holder, and moving a whole bundle only replaces one pair.

| decision | alternative | reason |
|---|---|---|
| Load is the ordered KiB | Hosts report their processor time | No claim counts. The price is that hosts of unequal speed look alike. |
| A move must help in each of six periods | A moving average | One large burst raises an average for minutes |
| A successor beside the old replica | A temporary learner in the next domain | That would let load change an object's domains |

## Measurements

Both are single runs, just before 85e86af9.

`RepairModel`, with 400 hosts, five hot objects, one added host, and 9 s for a transfer:

| after | busiest host, against the mean | moves | most copies on a host | copies on the added host |
|---|---|---|---|---|
| 0 s | 1.48 | 0 | 22 | 0 |
| 180 s | 1.36 | 99 | 25 | 10 |
| 300 to 600 s | 1.36 | 122 | 25 | 10 |

**The gain is small.** Bundles are coarse, and the margins of an eighth and a quarter probably end the moves early. Smaller margins were not tried. With a nearly even load the added host got 18 copies, of a share of 19.

Six real managers, 12 objects and 100 requests/s: a host that was added to a domain of one had 5 of its 12 copies after 75 s. None of the 12,000 requests failed, the slowest took 435 ms, and the history and the audit had no violation.
It has not run on separate machines.

The first version also moved the members of a slow domain, which must get no candidates. `DisplacementTest` found that.

## What grows with the cluster

The same model, with one batch a second for each object. A repair is the first 20 s after the loss of 13 domains. Times are from a busy machine.

| | 400 hosts, 300 objects | 960 hosts, 1,000 objects |
|---|---|---|
| A snapshot, at least every 3 s | 771 KB, 15 ms | 2,543 KB, 31 ms |
| A full update, before it is filtered for a host | 827 KB | 2,742 KB |
| The certified standing | 8 KB | 28 KB |
| A host's feed, for its own objects | 9 KB/s | 9 KB/s |
| A host's feed in a repair, for other objects; the largest update | 36 KB/s; 192 KB | 131 KB/s; 686 KB |
| The reconciler with 100 ms rounds: steady; in a repair | 0.7%; 5.5% | 3.2%; 8.3% |

Every change of placement sends the whole group to every host. So a validator's feed in a repair grows with hosts times objects, here ninefold. None of these is fixed.
