# A change removed the only correct hosts that had the latest writes

**Found by** a model, in the simulator. With 13 domains, an object had four hostile members and five correct learners. Three learners lagged, after 1 s of partition, 2 s of downtime or 10 s with a full disk.
The log accepted `remove_host` of the other two, and the members erased their disks. Heights 55 to 151 had receipts and were on no active host (3 of 3 variants lost writes).

**Cause.** `RemovalChecks` counted complete learners, whatever their height. But a write needs only some f + 2 domains, so any two can be its only correct holders.

| option | result |
|---|---|
| Count only learners that have reported the latest checkpoint | Misses the later writes, and those that only endorsers store |
| Record each height's holders | Storage votes name domains, not hosts. Under load, acceptance would depend on the last few batches, so `prepare` could not predict it. |
| Exempt drained or dead hosts | A drained host still endorses, and a host that is down can have the last correct copy |
| Retire hosts in a first phase, and revoke their keys after a checkpoint | Allows several domains in a change, but needs a new host state in placement, endorsement and clients, and delays revoking a stolen key |
| **One domain, until a later checkpoint has settled** | Needs no knowledge of the holders. Chosen. |

The others were rejected by argument, and not built.

**Fix.** `RemovalBudget`, from protocol version 4; [the argument](../../docs/operator-changes.md#removing-hosts). Reading the code showed three more ways to have fewer than f + 2 holders, none reproduced as a lost write:

- An increase of f leaves earlier writes with f + 1. It now consumes the budget.
- A removed endorser's storage vote still counted for a batch that was ordered later. The change now drops the domain's open storage votes.
- With a fixed `copy_count`, a smaller group or a larger f ended the wait for f + 2 copies without a message. That now needs `--allow-loss`.

The count of complete copies stays, because after an upgrade or a restore the settled checkpoint has fewer than f + 2 holders.

**Cost.** One change for each domain, and one empty batch for each idle object. An object that cannot settle blocks removals in a second domain. `prepare` and `submit` wait for the checkpoint, so scripts with consecutive changes keep working.

**Test.** `LaggingLearnerRemovalTest` failed without the budget. `RemovalBudgetTest` has its edges, consecutive changes included.
Three forms of a simulation that removes the two learners in separate changes lost no write even without the budget. A later experiment without the budget lost no write while transfers ran between the two changes, and lost writes when they were blocked, as with a large state.
So other hosts copy a small state from the remaining holder in between. `writesReadBackAfterOperatorsTryToRemoveThoseHostsInTurn` is the blocked form.
Two cases of `LearnerRemovalTest` and one of `HostRemovalTest` required that one change remove hosts of three to five domains. They now remove the same hosts in turn, and their refusals are unchanged. The last, and `EndorsementTest.endorsementsStartWhenAGroupShrinksToAQuorumOfF`, also allow the loss when they shrink a group below f + 2 copies.
