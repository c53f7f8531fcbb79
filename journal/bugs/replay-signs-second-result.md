# A restart after a divergence left the object without members

**Found** by a model that retested `service recover`. Results differed on every replica, and all managers restarted. In 2 of 2 runs the change discarded
only the last heights, and the object never served again. A second attempt with `--trust-members` named the same heights.

**Cause.** The replay gave other results, which the replicas signed too. Two digests count for any result, so the divergent heights were kept.
The abandonment removed all members, no candidate could join, and `--trust-members` had no current member to count.

**Fix.** A copy signs no second result for a height. `--trust-members` also counts the members of the height's own view, so it ends a failure
that an earlier abandonment kept.

**Test.** `ServiceFaultTest.divergentMembersStillRuleOutAReceiptAfterAReplayWithOtherResults` and `trustedFormerMembersEndAFailureThatAnEarlierAbandonmentKept`
failed without their fixes. The latter did so only once one member was unreachable. The finder's reproduction script exits 0.

**Limit.** The command cannot tell whether the heights that it must keep contain the failure, so a change can still be too short and need a second one.

**Cost.** Under a nondeterministic service, a restarted copy cannot sign a height whose replay differs. Nothing was measured.
