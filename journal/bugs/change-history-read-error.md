# One read error at a start deleted a change file

**Found** by a model, on real processes. The first read on each of four hosts got EIO, and 15 s later the feed had 0 of 3,000 changes.

**Cause.** The unread file kept a newest time of 0, so it had expired.

**Fix.** Such a file is read again at each maintenance. Until then a block that no other file has is unknown, not absent. The file precedes the process, so it expires once the uptime exceeds the retention. [The list of all handlers](../change-history-durability.md#io-errors) has the related changes.

**Tests.** In `ChangeStoreTest`: `aFileWhoseReadFailsAtTheStartIsKeptAndReadAgain`, `aDamagedRunOfAnUnsealedFileCostsNoLaterRun` and `aDamagedIndexIsRebuiltFromTheRuns`.

**Cost.** A host that restarts more often than its retention keeps an unreadable file until the capacity deletes it.
