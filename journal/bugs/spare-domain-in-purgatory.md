# A replacement waits for its only spare domain's purgatory (open)

**Found by** a model that compared the documented limits with the promises. It was shown in the state machine, with injected complaints: in 10 domains with groups of 9, one domain was late and another then fell silent.
The groups were not full 30 s after the conviction.

**Cause.** A late domain stays in purgatory for at least 4 minutes, and P2 forbids its replicas meanwhile. The log shortens that only for a group with at most q members.

**Not fixed.** Releasing hosts for every vacancy changes a rule of the log, and would return withholding domains to groups that serve without them. It was not tried.

**Test.** `SpareInPurgatoryTest.aSpareDomainThatWasLateReplacesAConvictedReplicaWithinThirtySeconds` is an expected failure. The same steps without the complaints pass.
