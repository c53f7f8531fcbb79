# `backup --source` skipped a host that did not answer

**Found** by a model, testing. With the more current of two named hosts paused for 12 s, the backup exited 0 without 46 of 292 confirmed writes.

**Cause.** One host's offers were enough.

**Fix.** Every named host must answer. Otherwise the object is retried until `--timeout`, and then fails with their names.

**Test.** `BackupDownloaderTest.aNamedSourceThatDoesNotAnswerFailsTheObject` fails without the fix. The finder's reproduction script exits 0, with all 222 writes.

**Cost.** A named host that is down costs one timeout for each object.
