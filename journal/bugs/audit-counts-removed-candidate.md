# The audit counted a replica that no longer existed

**Found by** a model, with random commits for the state machine and `HistoryAuditor` on the resulting history.

**Cause.** A learner can fill a vacancy and be displaced by a better-ranked one in the same commit. If it cannot become a learner again, it is in no view and has no cancellation. The auditor counted its objects for ever, and reported a host above its capacity. Such a host was also no spare for P4.

**Fix.** A removal ends a candidate, unless the same commit has made it a learner.

**Test.** `HistoryAuditorTest.aCandidateThatJoinsAndIsRemovedInOneCommitOccupiesNoCapacity`.
