# Rotating the members of a copyset

All objects of a copyset have the same seven members, so 13 chosen domains capture at least 128 of 300 objects. Rotating the members among the copyset's 20 hosts spreads that.

Captures are the best of an annealing search on three model placements. Costs are for one request in `RequestCostTest`'s simulation, one run each. Bytes stay at 5 KB.

| member sets | captured objects | frames | votes | header verifications |
|---|---|---|---|---|
| **1** | 107 to 128 | 3.5 | 2.2 | 1.4 |
| 2 | 77 to 87 | 4.4 | 2.7 | 1.8 |
| 3 | 72 to 78 | 5.5 | 3.2 | 2.2 |
| 20 | 46 to 48 | 6.5 | 3.7 | 2.6 |
| No copysets | 27 to 30 | | | |

**It was not adopted.** Votes and packets limit the cluster at all times, while a capture only stops an object until its members are displaced.

The cost comes from the number of proposers, because each object ranks its members by its own hash. With one order of proposers for the whole copyset:

| member sets | frames | votes | header verifications |
|---|---|---|---|
| 1 | 0.9 | 1.4 | 0.4 |
| 2 | 1.3 | 1.0 | 0.6 |
| 3 | 1.8 | 1.3 | 0.8 |
| 20 | 2.3 | 1.5 | 1.0 |

So full rotation with a shared order would cost less than today's placement. It puts a third of a copyset's requests on one proposer, which the simulator does not price, and clients would have to know the copysets. It has not run on machines.
