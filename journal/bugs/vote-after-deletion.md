# A vote could leave after its batch was deleted

**Found** by seed 2420 of the simulator before 0.2.0, whose check was then loosened. A model that [reviewed that change](../loosened-checks.md) restored the check.

**Cause.** A host buffers votes for up to a round. Meanwhile the replica could leave its group, and its copy be deleted. The log ignores such a vote, so no write was at risk.

**Fix.** The buffer drops the votes of former members, as it does expired ones. Nothing else was tried.

**Tests.** `SubmissionBufferTest.bufferedVoteOfAFormerMemberIsDropped`, and `DURABLE_BEFORE_VOTE` in every seed. On the code of that time, seed 2420 fails without the fix and passes with it.

**Cost.** One search of a view for each vote, not measured.
