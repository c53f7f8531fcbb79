# A partition with members of half of the domains on one side stopped the object

**Found by** a model, on real processes of 0.4.0. In six domains, three of five members reached only each other and their own domains. The log ran, and every request failed while the cut lasted.

**Cause.** A member is its own domain's witness. The cut-off members got no request from the other side, and complained only about that side. Each side had three complaints of the four that displace.
With four of seven members cut off in seven domains, only the reachable members were displaced, every 2 to 3 s without end.

**Fix.** If its own witness finds the members of at least half of the domains silent, a requester asks another host of each of those domains (`WitnessSelection`). No rule of the log changes, and a displacement still needs a majority.

| option | result |
|---|---|
| Break the tie in the log | Not built. It lowers the threshold for hostile complaints, and does not help where the cut-off side has the majority. |
| Ask other hosts after a stall of 8 s | The tie ended. With the majority cut off, each requester was displaced before 8 s had passed. |
| Ask them whenever a member is silent | All three cuts ended, but a one-way cut in 16 domains no longer did within 8 s: the further witnesses relayed just enough to hide the members' lateness. |

**Cost.** None while fewer than half of the domains have a silent member, so none with groups of 7 in 40 domains. Two hosts of a member's domain now accept requests for its object, each within its own budget.

**What remains.** Where the cut-off members' domains are a majority, their complaints also put the hosts of the reachable members in purgatory.

**Tests.** `PartialPartitionTest.theObjectServesWhileMembersOfHalfOfTheDomainsAreCutOff` was an expected failure. `theObjectServesWhileMostOfItsMembersAreCutOff` adds the other two cuts.
