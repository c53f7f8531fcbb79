# A pending removal stopped objects when another holder had just died

**Found by** a model, testing real processes. [The delay of removals](removal-leaves-one-holder.md) caused it.

**How it showed.** One domain of four was down and not yet convicted, and `remove_host` of another domain's member was submitted. No request got a receipt for 21.7 s, until the change was refused.

**Cause.** `DepartingHosts` fenced the group on the dead holder's last report, and no transition left the fence. A batch then needed three domains of the remaining two.

| option | result of the argument |
|---|---|
| Do not count unresponsive domains | None is unresponsive in a grace period, and a host can die in a running domain, or report and withhold its votes |
| End each fence after a time | A ready object stays fenced until all are ready, so busy objects might never be ready together |
| End the fence once it has blocked a batch | The dead holder has reported the head, so the next commit fences again |
| **Suspend it then, and end it with the next ordered batch** | Built |

**Fix.** If a batch with a quorum lacks holders, and the group orders none for a quarter of the suspicion timeout, the departing hosts count as holders of batches again. The first batch that is ordered then returns the group to `AWAITING_COPIES`, also from `READY`. It is fenced again only when f + 2 other hosts have reported that height, which a dead holder never does. Until that batch, nothing has been written with the departing hosts, and they never count toward a settling, so `READY` stays true.

**Cost.** The object still stops for 1 s. One field in `PlacementRecord`, of protocol version 5. Each ordered batch reads its group's removal state once more.

**Tests.** In `RemovalDelayTest`, these fail without the fix: `aCrashOfAnotherHolderStopsTheObjectOnlyBriefly`, `aWriteThatNeededTheDepartingHostDelaysTheRemovalUntilOthersHoldIt` and `aReadyObjectThatNeedsTheDepartingHostAgainIsNoLongerReady`.

**Rerun.** With the fix, the tester's script with default timeouts had a longest time without a receipt of 2.1 s, and none of 157 attempts failed. The removal was refused, as it must be.

**A refuted lead.** A model read that a suspended fence keeps the departing domain's storage votes while the removal applies. It does keep them, but `RemovalBudget.recordLoss` deletes them in the commit that applies the removal. `aStorageVoteOfASuspendedFenceDoesNotCountAfterTheRemoval` passes, and fails without that deletion.
