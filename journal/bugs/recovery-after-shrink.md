# `service recover` discarded a receipt after a group had shrunk

**Found by** a model, testing real processes. Four of five members signed a write, the service failed, and operators set the size to three. The command declared that the write had no receipt.

**Cause.** `ReceiptHeights` counted possible signers in the current view. Those whom the shrink had dropped counted as neither known nor unknown.

**Fix.** Each height is judged by the view in which it was ordered. Hosts supply the order entries, `UncertifiedOrder` verifies them along the hash chain from the certified head, and the views come
from the certified history. The command fences and asks every host that has a copy. A height whose entry nobody supplies is kept.

A related lead was real: if the remaining members were faulted below the certified checkpoint, the change named a certified height, which the log refuses. It now starts above the fences' certified height.

**Cost.** The command downloads the management history. Hosts of 0.2.0 supply no entries, so one holder must be upgraded.

**Test.** `ServiceFaultTest.aReceiptIsKeptAfterTheGroupHasDroppedItsSigners` and `ReceiptHeightsTest.aCertifiedHeightIsKeptIfTheRemainingMembersAreFaultedBelowIt` failed without the fix.
The first version of the former passed without the fix, until it sent a request of its own into the fault's interval. The finder's script exits 0.

The step limit now rejects the script's allocating request, so it ends before its check. With list copies as the allocation, it passes at b10e4048.
