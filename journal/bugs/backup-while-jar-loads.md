# A stale backup did not wait for a source's service jar

**Found by** a model, in a review of [loading on request](copies-without-feed-exceed-memory.md).

**How it showed.** Two survivors of four real managers restarted on one core. Their service had been upgraded to a jar whose initializer takes some seconds.
`backup --allow-stale --source` exited 0 with height 0 of 110, without any of the 100 confirmed writes that both hosts stored. A missing jar had the same effect. A backup 40 s later was complete.

**Cause.** A jar other than the genesis file's loads in the background. After 2.5 s without it, a copy counted as unable to replay, so its host no longer said that it was loading.

**Fix.** A copy that only lacks its service counts as loading. That wait does not prolong its claim on memory, so it blocks no other object.
The runbook's "Stalled log" also did not say to use the certified backup for an object that is older in the other one.

**Test.** `LocalStatesTest.aRestartedCopyIsLoadingUntilItsServiceIsAvailable` failed without the fix. With it, both cases saved every write on real processes (one run each).

**Cost.** A host of `--source` whose jar never loads fails the object, and has to be left out. Without `--source`, it can delay the backup by `--timeout` for each object whose settled checkpoint nobody offers.
