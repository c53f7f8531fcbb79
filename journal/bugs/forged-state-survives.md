# A captured group's forged state outlived its exclusion

**Found by** a model, testing real processes. Three members of four forked while the fourth paused for 11 s. The liars were excluded, but correct members served 260 of 279 approved claims.

**Cause.** The paused member's removal let the forged checkpoints settle. Its replacement installed one, and the returned copy had no listed start for a refutation.

**Fix,** from protocol version 3. A checkpoint is unconfirmed for up to 20 s while at most f domains have reported it and a member of its view has not. It does not settle, and new copies start below it, so the replacement finds the wrong root itself.
A former member now also relays its refutation. Keeping checkpoints voidable alone was rejected on paper: correct replacements would first sign on the forged state, and such receipts can never be revoked.

**Tests.** `UnconfirmedCheckpointTest`, and `CapturedGroupTest.aForgedStateDoesNotOutlastAPauseOfEveryCorrectCopy`, of whose three cases two fail without the fix.
The finder's script passed 3 of 3 runs, one with a spare, with every claim kept and every wrong receipt revoked. It had failed 4 of 6.

`HostileAnswersTest.settlingWaitsForAMemberUntilAMajorityComplains` and `ExclusionTest.aRefutedCheckpointIsVoidedWithItsDescendantsAndTheMembersBuiltFromThem` relied on an immediate settlement or join. Both now wait 20 s first, with the same assertions.

**Cost,** only where q is at most f, and not measured: after a member fails, settling lags by up to 20 s, large batches are throttled, and a replacement replays that history.

**Limit.** The forged state still became final if no correct copy could replay it within those 20 s, or if the forging view had no correct member.
[Endorsements](captured-groups.md) now keep the log from certifying it.
