# One hostile member spread its object to 2f + 2 domains

**Found by** a model, by reading 0.4.0, and then reproduced in the simulator. A member that complained for 20 s that its receipts needed proofs gave its object copies in 28 of 40 domains.

**Cause.** The log believed one member, because only a proposer sees whose signatures arrive, and clients prefer one proposer.

**Fix.** From protocol version 5, the log needs that complaint from more than n - q members, and from at least two. A group that is not captured has that many correct ones.
A proposer that needs proofs asks the other members to check. Each requests one recent header from all holders, and complains if fewer than f + 2 domains sign it within 1 s (`LearnerComplainant`).

| option | why not |
|---|---|
| A budget for the complainant's domain | The first object would still spread |
| Complaints of f + 1 domains | With 13 hostile holders of 20, only seven correct ones remain |
| Complaints of q members | Three hostile members of seven could prevent the increase |
| Clients change their proposer | It splits bundles during an attack, and depends on every client |

**Cost.** None while no receipt needs proofs. Otherwise each other member exchanges one message and one header with each holder every 2 s, and the increase starts about 2 s later. That load was not measured on 400 machines.

**What remains.** Three hostile members of seven, or two of five, can still spread their object. Hostile learners can sign only for checks, and so keep proofs going. They could already do that by signing for 4 s in every 24 s.
Both are expected failures: `ProofComplaintTest.twoHostileMembersAddNoLearner` and `StallingLearnerTest.learnersThatSignOnlyForChecksCauseProofsForAtMostThirtySeconds`.
In the second, the other domains see one proposer that complains and asks for proofs, and learners that pass every check. One hostile proposer beside correct learners shows them the same, and must not spread its object.
So a fix needs real requests through a second proposer, which the table rejects.

**Tests.** `LearnerAttackTest.oneHostileMemberSpreadsItsObjectToNoFurtherDomain` was an expected failure. A second test also sends the request for checks.
`StallingLearnerTest` passes unchanged, so proofs that learners cause still end within 30 s.

**In version 6,** no complaint about proofs adds copies, so the checks and their tests are deleted.
