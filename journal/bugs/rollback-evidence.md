# Receipts of a lost history could exclude their correct signers

**Found by** a model that read this journal. The model that fixed it found the reverse case: a certified head of the lost history against a header of the new one.

**Cause.** Views were renumbered only after a gap of 2 s in log time. Only verifiers checked the view, so a corroboration from just before the renumbering counted. Nobody checked the head's view.

**Fix,** from protocol version 3. The sign of a rollback is that more than f domains change their boot id within 8 commits: the Q blocks of a round after a fork include f + 1 of restarted domains.
The 8 is an estimate, three rounds with slack. A corroboration names the lowest view of its headers and head, and the log drops it below `restart_view`. The relay drops such claims too, or they would block later evidence against the same domain.

| option | verdict |
|---|---|
| Every cold start waits for a gap | Tried earlier. It broke the 2 s limits of `RestartTest`. |
| Renumber at every timeline | On paper: hostile domains could save one correct restart, and use it at any later time. |
| Require 2f + 1 new boot ids | On paper: hostile domains could keep theirs, and hide a rollback. |
| Keep the old sign beside the new one | Built, and removed: it [erased a lie](lie-erased-by-stall.md). |

**Tests,** which fail without the fix: `FailoverClockTest.aClusterRestartWithoutDowntimeRenumbersTheViews`, `CorroborationTest.orderEvidenceFromBeforeARestartOfMoreThanFDomainsExcludesNobody` and `RestartEvidenceTest`. There is no reproduction script.

**Cost.** Hostile domains that change their boot ids within 8 commits of a correct failover void order evidence that is not yet corroborated. The log cannot tell that from a rollback of f + 1 domains.
Before, they needed a stall of 2 s, but could choose the time. A restart of more than f domains also voids order evidence that waits behind the exclusion alarm, and invalidates a prepared `service recover` change even without downtime.
So `ServiceFaultTest.anObjectThatRecoversBeforeTheChangeIsSubmittedLosesNoWriteWithAReceipt` now has 13 domains, of which its four members are at most f.

**Later fixes** cover [a lost history with higher views](lost-history-higher-views.md) and [failovers](failover-voids-evidence.md).
