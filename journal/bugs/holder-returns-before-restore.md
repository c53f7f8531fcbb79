# A restore discarded a copy that returned while operators signed

**Found** by a model that read the code, and reproduced by another on real processes, twice in two runs. All holders of an object were down during `restore objects`. One returned
with a confirmed write that the backup lacked, but could not rebuild the group, because it had missed the last batch. `change submit` applied the restore, and the write was gone.

**Cause.** Only `restore objects` looked for members and newer copies. The change had no backup height, so nothing could repeat the comparison.

**Fix.** The signed action has `backup_height`, unless `--discard-members` was given, and `change submit` repeats both checks.

**Elsewhere.** By reading: `submit` repeats the checks of removals, the log binds `service recover` to a view and checkpoint, and the sequence number binds the previous retention.
The check of a restore's memory still runs only once; it protects no data.

**Test.** Two cases of `RestoreSubmissionTest` failed without the fix. The reproduction script exits 0: the submission is refused, and a restore of the returned copy has the write.

**Cost and limits.** The field needs protocol version 3; under version 2 the checks still run once. Copies that are not loaded were [added later](unreplayed-copy-before-restore.md).
