# A flood fails requests and slows replacements (open)

A model found it on 400 machines. `AvailabilityUnderAttackTest.aFlood*` show it, as expected failures.

Parts of `flood` were switched off to find the cause. These are single runs of 12 s with 7 domains at a CPU slowdown of 20, where the busiest host is 99% busy without an attack.

| attack | commits/s | failed requests |
|---|---|---|
| None | 18 | 0 of 514 |
| `flood` | 5 | 133 of 670 |
| Without its proposals | 4 | 123 of 614 |
| Without its full blocks | 8 | 0 of 537 |
| Without both | 9 | 0 of 609 |

At slowdowns of 12 and 16 the whole attack failed 2 and 11 requests.

**Cause.** Every validator must process each hostile block, which may fill every quota in every round. The scheduler cannot shed that work, because correct blocks have those as parents.
The other messages of the flood take half of the remaining rate. A replacement lasts a fixed number of rounds.

**No fix was built.** Smaller minimum quotas would help this test, but the vote quota of 40 domains and 300 objects is needed, so they would not help there. A real fix must
lower a domain's quota when its records have no effect. That changes which blocks are valid, and a correct domain's votes are void too while hostile members block its groups.
