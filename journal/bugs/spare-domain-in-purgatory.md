# A replacement waits for its only spare domain's purgatory

**Found by** a model that compared the documented limits with the promises. It was shown in the state machine, with injected complaints: in 10 domains with groups of 9, one domain was late and another then fell silent.
The groups were not full 30 s after the conviction.

**Cause.** A late domain stays in purgatory for at least 4 minutes, and P2 forbids its replicas meanwhile. The log shortened that only for a group with at most q members.

**Fix.** From protocol version 4, any missing member without a candidate shortens the entries to 30 s. The price: in a cluster without other spare domains, a withholding domain returns that soon.

**Test.** `SpareInPurgatoryTest.aSpareDomainThatWasLateReplacesAConvictedReplicaWithinThirtySeconds`, unchanged.

**What remains.** If the entry has only just begun, the transfer starts after those 30 s. `aSpareDomainThatHasJustEnteredPurgatoryReplacesAConvictedReplicaWithinThirtySeconds` is the expected failure. A fix needs a new rule of the log.
