# One hostile domain suspended all balancing

**Found by** a model, by reading 0.4.0, and then reproduced on the state machine. A domain gave up one copy every 20 s, and a host that was added to another domain had no copy after 160 s.

**Cause.** Any transfer of a learner, in any group, cancelled all moves and barred new ones for 60 s.

**Fix.** From protocol version 5, a recovery delays only the moves of its own object. A move also needs a target without a transfer, and room in the background budget, so a large repair still precedes it.
Suspending the domains that take part in a recovery would not suffice: a hostile domain's resignations start transfers in the next domain of each ranking, and so in all.

**Cost.** Moves can now run beside repairs, in at most a quarter of the domains and at the background rate. That was not measured on 400 machines.

**Tests.** `BalancerTest.aDomainThatKeepsGivingUpCopiesDoesNotSuspendBalancing` failed without the fix. The test of the old rule now runs under protocol version 4, with the same limits.
