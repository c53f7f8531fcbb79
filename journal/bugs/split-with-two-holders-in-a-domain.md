# A split during a drain could stop every standby

**Found by** a model that did not write the code, by reading and with random drains, complaints and splits on the state machine (1 of 56 seeds).

**Cause.** A leaving member's replacement can be in its own domain, and is complete before the reconciler promotes it. A split in between gave the child a candidate for each holder, so two in that domain. The failed invariant was in a commit, which every standby applies again after a restart.

**Fix.** The child takes one holder of each domain, and prefers a host that can take a candidate.

**Test.** `SplitTest.aDomainWithAMemberAndACompleteLearnerGivesTheChildOneCandidate`.
