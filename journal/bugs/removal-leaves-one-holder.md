# A removal left one correct holder of the latest writes

**Found by** a model, reading, and reproduced in the simulator. With 13 domains, four hostile members and two correct learners hold the latest writes. One learner's host is removed, the other loses its disk before a transfer ends, and the members erase theirs. Then 54 reads had no receipt. The same run without the removal read everything back.

**Cause.** `RemovalBudget` lets a removal use up the second correct copy, which is the one that tolerates a disk loss.

| option | result of the argument |
|---|---|
| Accept a removal only when the head has settled | The removed host can be one of that checkpoint's f + 2 holders |
| Drain first | A drained host still endorses, so it can hold later writes |
| Wait until no unsettled batch has needed the host's vote | A batch is ordered with its first f + 2 votes, so under load that never holds for all objects at once |
| Record the change at once, and revoke the key later | The epoch would change after `submit` has returned, and after later changes |
| **Keep the change pending, and stop counting the hosts meanwhile** | Built. No host, client or placement rule learns of the first phase. |

**Fix.** `RemovalDelay` and `DepartingHosts`, from protocol version 5; [the steps](../../docs/operator-changes.md#removing-hosts). An object stops counting the hosts only once f + 2 others hold its settled checkpoint, so a removal that cannot succeed stalls no object. A change that the budget would refuse waits too, which keeps the signatures of two concurrent removals valid.

**Cost.** A removal takes one checkpoint longer, and blocks other changes for up to 20 s. A stolen key stays valid for that time, unless `--allow-loss` lists every object. With exactly f + 2 copies, a running holder must be drained first. Hostile domains can make a removal fail where fewer than f + 2 correct domains remain beside the host, as with four domains.

**Tests.** `LaggingLearnerRemovalTest.writesReadBackAfterARemovalAndTheDiskLossOfTheOtherCorrectHolder` was an expected failure. Its steps are unchanged, except that it waits 25 s in place of 5 s for the outcome of the change, which is now a refusal at the timeout. `RemovalDelayTest` has the edges.
`RemovalBudgetTest.aChangeThatHadToWaitForACheckpointIsAppliedWithItsFirstSignatures` could never pass: its change had no expiry, so it needed the exact sequence. It now has one, as every prepared change does. Two tests of the budget remove hosts while no learner reports, which version 5 refuses, so they run under version 4.
