# The simulated attacks and pauses ran without learners

**Found by** a model, by reading. An odd seed selects no learners, and the default seed is 1. So the evidence for the 2 s pause, and the expected failures of four known issues, did not run the default configuration.

**Fix.** Those tests now run with both copy counts, with their seeds and limits unchanged.

**Result.** Once, at 42b32f81 and its next commits, all 28 cases of `AvailabilityUnderAttackTest`, `CorrectHostSanctionTest` and `BlockingMembersTest` ran with the default learners. Each had the same outcome as without: the expected failures failed for their stated reasons, and the others passed. The costliest cases still run only without learners in `bin/check`.
