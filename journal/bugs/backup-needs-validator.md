# A restarted host without a validator supplied no backup

**Found** by a model that retested stale backups. A domain had lost its standby, and its other host restarted with every copy.
That host refused all queries with `the host has no state yet`, in 2 of 2 runs.

**Cause.** The backup key was checked only against the cluster state, which such a host gets from its validator.

**Fix.** For offers and chunks, the host uses the newest configuration on its disk. It waits `suspicion_timeout_ms` first, so that an ordinary restart
does not accept a key that was revoked while the host was down.

**Test.** Both cases of `BackupWithoutValidatorTest` failed without the fix. The finder's reproduction script exits 0.

**Cost.** Like a host that is cut off, this one misses later revocations and has no current log time for a query's deadline.
A host whose entries name a configuration that it lacks, as after 0.2.0, still refuses.
