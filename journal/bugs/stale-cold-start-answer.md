# Crashes during a cold start stalled the log with Q domains up

**Found by** a model: the first case on real processes, the second by reading.

**Cause.** A round's blocks stay in memory until the next proposal, and two steps of a cold start relied on them.

1. `ColdStart` kept each domain's first answer. If crashes lost the round that it named, the answer never counted.
2. A follower accepted the proposal that skips a round without that round's blocks. If the validator and one author then stayed down, the log needed the block that the domain had promised not to create.

**Fix.** A lower or reached answer replaces one that the log has not reached; all answers follow the restart, so each is a valid bound. A proposal without blocks is accepted only once the local DAG has a quorum in its round, and is stored after those blocks.

**Test.** `ColdStartCrashTest`, whose two cases stalled without the fixes. Three forms of case 1 with real crashes passed without the fix, because a surviving domain had stored the round. The test now raises the round of the first answer itself.

**Cost.** A follower that lags acknowledges a cold start only after its catch-up.
