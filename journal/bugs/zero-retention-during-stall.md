# `change_history_hours: 0` deleted nothing during a stall

**Found by** a model, reading. Another reproduced it in a unit test. It was not run on real processes.

**Cause.** `ChangeFiles` deletes a file whose age in log time exceeds the retention. A host that starts while the log is stalled can have log time 0, so every age is negative.

**Fix.** A retention of 0 deletes every file, whatever its age.

**Test.** `ChangeStoreTest.aRetentionOfZeroDeletesAllFilesWithoutLogTime` failed without the fix.
