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

## A fix that was built and not kept

Each domain got a sustained quota: two votes a block for each member of its groups, and one report, join, resignation and complaint for each object. The full quotas remained for six blocks
in succession, and then one in 32. The log skipped any further large payload unparsed. The adversary was adapted to fill the new quotas and to use every larger block.

| the test's setting, 25 s | before | with sustained quotas |
|---|---|---|
| `flood`, failed requests of seeds 1 to 4 | 40, 141, 114, 48 | 3, 1, 0, 4 |
| Its commits/s | 3 to 4 | 6 to 7 |
| `valid-flood`, seed 1 | 260 | 147 |

Requests still failed, so the new rule of the log was not worth its risk: a skipped payload loses a correct domain's votes. The time of a replacement was not measured with it.

**Why quotas cannot fix it.** A quota must admit every vote that probes can demand of a correct domain, or hostile proposers could make its members late. With 40 domains and 300 objects, that is the
present quota, so the rule would not lower it there. On those 400 machines, full blocks alone (`valid-flood`) failed no request either. More generally, f domains can always send what
correct ones may, so hosts without idle time slow down. Only idle processor time for [their allowances](../../docs/floods.md#limits) prevents that.
