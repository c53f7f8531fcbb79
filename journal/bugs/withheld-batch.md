# A captured group stopped its object with a batch that no correct host had

**Found** by a model in the simulator. Three hostile members of four ordered a batch and showed it to nobody. No later height could execute.

**Cause.** q votes ordered a batch, and all q could be hostile. The log cannot skip it afterwards, because a silent host may have endorsed it.

**Fix.** Where q is at most f, the log also needs all n votes, or [storage votes](../../docs/endorsements.md#storage-votes) that complete f + 1 domains.

| option | outcome |
|---|---|
| 2f + 1 signers for a receipt, so that refusals can rule one out | Not built: 27 executions of each height with 40 domains |
| f + 1 holders for every batch | Twice the votes and nine further writes without any fault. Tried later, as described below. |
| Storage votes after a timeout at the proposer | Not built: it cannot tell a missing last vote from a congested log or a blocked group, where further votes only add load |
| **Storage votes when the log reports a quorum without enough holders** | Chosen |

A storage vote can reach the log before any member's. Each domain keeps four of those for an object, which bounds invented ones. At first, the votes of one commit counted as early too,
so a commit with 20 batches lost some. Storage votes are now applied after the members' votes.

Endorsers offered batches only to members that delay settling. A correct member that has reported more than the hostile ones is not among those, and no candidate is.
All replicas now get offers while nothing is certified. A model found this by reading the code, and the restart test's second case fails without it.

**Tests.** `HostileQuorumTest.writesReadBackAfterACapturedGroupWithholdsABatchFromEveryCorrectHost` was an expected failure, and passes unchanged.
`writesReadBackAfterTheEndorsersThatAloneStoreAnOrderedBatchRestart`, `StorageVoteTest` and `EndorsementTest.endorsersStoreProposalsOnlyWhileAVoteIsMissing` are new.

**Cost.** A batch waits for its group's slowest vote. Without a fault, the test above counts no storage vote. While a member is paused, dead or withholds its votes, each batch takes f + 2 - q further
writes and votes, and the first batches wait three commits and a second pass through the log. Such a member is not sanctioned while q others vote. These are single simulator runs with 22 domains and
groups of 7 with one to three hostile members. They include the [further signer](only-correct-signer.md).

| behavior | median latency before and after, ms | failed requests before and after |
|---|---|---|
| none | 165, 168 | 0, 0 |
| `silent` | 170, 177 | 97, 97 |
| `withhold-replies` | 182, 198 | 0, 0 |
| `false-endorse` | 175, 205 | 0, 0 |

Ten real managers with groups of four certified 2,000 of 2,000 requests through two pauses of 2 s and a kill.

**Open.** A group whose n members are all hostile can still do this, even if its spare is correct.

**An attempt,** at 460eb209, required f + 1 holders despite n votes, and sent every batch to endorsers at once where n is at most f. No withheld batch was ordered. But `writesReadBackAfterAGroupWithoutACorrectMemberWithholdsABatch`
still failed: 11 writes did not read back without a spare, and 12 with one. The members only had to ignore clients, and none was replaced in 45 s.
Median latency with 22 simulated domains stayed at 164 to 168 ms, but that simulation has no processor cost, and endorsements already saturate 40 real domains on one machine. The attempt was not kept.
`HostileQuorumTest.writesReadBackAfterAGroupWithoutACorrectMemberWithholdsABatch` passes with the default learners: no batch is ordered without the votes of f + 2 domains, and clients fall back to learners.
