# A host without a feed loaded every copy

**Found by** a model, as the remainder of [an earlier bug](only-source-exceeds-memory.md). Another showed it on real processes: a host with four copies of 31 MB and a heap of 96 MiB
restarted without its standby, and exited with an `OutOfMemoryError`.

**Cause.** Stale backups and [reported candidates](holder-without-validator.md) can read only loaded copies, so the host loaded all after 15 s.
A backup also could not tell a host that was loading from one without a copy, and saved an older state without saying so.

**Fix.** Such a host loads what fits. An object that a backup or a reported candidate asks for displaces the others, in order of arrival, and stays until 10 s after its load or its last chunk.
Nothing is deleted. The answer to a backup says whether a copy is still loading or replaying, and the backup waits for that until `--timeout`.

A first design loaded copies only for backups. It would have ended rebuilds from such a host.

**Tests.** `HostResourceTest.aHostWithoutAFeedStaysWithinTheMemoryLimit` failed before. `aHostWithoutAFeedLoadsEachCopyThatABackupRequests`, which replaces a test of the 15 s timeout,
`RebuildTest.aHolderWithoutAValidatorRebuildsMoreGroupsThanFitItsMemory`, one test in `LocalStatesTest` and two in `BackupDownloaderTest` each failed without their part of the fix.
With the fix, the real host loaded two copies at its start, and supplied a backup of all four in 18 s (one run each).

**Cost.** A copy that does not fit waits for earlier requests, and a hostile candidate can prolong that while its group lacks a quorum. A requested copy that exceeds the limit by itself is still loaded.
Members beyond the limit load only once the feed arrives. A compromised host can delay a stale backup by `--timeout` for each object whose settled checkpoint nobody offers. The `backup` command of 0.2.0 does not wait.
