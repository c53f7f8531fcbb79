# A replay exhausted the heap at every start

A model found it while testing real processes. After steady load, a clean restart of an object's hosts ended each of them with an `OutOfMemoryError`,
although the state took 47% of the heap and the limit is 65%.

**Cause.** `CheckpointTracker` kept up to 48 unlisted states above the last agreed checkpoint, because they may yet be certified. A replay has
agreed with none until it reaches the listed ones, so it kept 48 versions that were settled long ago.

**Fix.** Of the states below the oldest listed checkpoint, only the newest is kept for that reason. That alone failed the test, because a replay can precede the feed.
Until it knows the group, a copy keeps its six newest states. If it then finds that it has dropped a listed one, it replays again.

**Test.** `RestartTest.aReplayKeepsNoMoreStateVersionsThanSteadyLoad` fails without the fix. Its first form did not: a snapshot had shortened the replay. The finder's reproduction script exits 0.

**Cost.** A second replay, if more than six checkpoints are listed at a start. A host without a feed offers a stale backup six states, not 48.
