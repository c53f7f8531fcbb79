# A standby whose syncs blocked was ready

**Found by** a model, testing real processes; 0.2.0 has it too. With one domain's disk blocked, `drain` called a host of another domain safe to stop, and the stop stalled the log.
With one follower's disk blocked, draining and stopping the other follower left their domain without a validator.

**Cause.** Such a standby still applies commits, and its storage counts as writable until the unsynced writes reach their limit. `drain` counts every ready standby.

**Fix.** A standby is not ready while its disk has finished no pending sync for the suspicion timeout. Having `drain` count the silent domains was rejected on paper: it misses the follower.

**Test.** Both cases of `StalledDiskReadinessTest` failed without the fix. In both cases of the finder's reproduction script, `drain` now refuses.

**Cost.** None measured. A disk that has been blocked for less than the timeout still counts.
