# A checkpoint settled with copies in only f domains

**Found by** a model that [reviewed](../changed-tests-review.md) an earlier fix, by reading.

**Cause.** So that f hostile domains could not prevent settling, the log required only c - f holders, where c counted the domains with a copy or with two free slots.
That count followed the hosts' loads, which hosts can change. On nearly full hosts, the first objects also took all the learners, so the last ones never had f + 2 copies.

**Fix.** The count is f + 2 if the configured capacity of all hosts that operators have not removed has room for that many copies of every object. It reads nothing that hosts report, and excluded domains still count.
A required copy can take a host's last slot, or evict a learner of an object that has more than f + 2.

| option | verdict |
|---|---|
| Also count the domains of former learners | Other objects' learners and members still change the count |
| f + 2 whatever the capacity | A cluster that is sized for members alone would never delete a batch |

**Price.** With room in fewer than 2f + 2 domains, hostile or lost domains can stop settling, and disks then fill.

**Tests.** In `RequiredHoldersTest`, the old code settled on the four members at three of four capacities, and left objects with five of six copies. `COPIES_BEFORE_SETTLING` now also applies to nearly full hosts.

`afterTheLossOfOneFullHostEveryObjectSettles` is the expected failure for the price: with capacity for exactly f + 2 copies, one lost host stops six of 13 objects from settling.
