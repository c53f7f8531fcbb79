# A restore discarded writes that a running host had not replayed

**Found** by a model that read the code, and reproduced by another on real processes. The last holder of a confirmed write had restarted. It was still replaying slow requests, or lacked the
service jar. `restore objects` and `change submit` accepted an older backup, and the write was gone: twice in two runs of each case. After a finished replay they refused.

**Cause.** The check for newer copies compared executed heights, and skipped copies without a state in memory. A restart resets a copy to its snapshot.

**Fix.** A copy's status has `replayable_height`, up to which the host stores every entry and batch, and the check compares that too. The refusal names the hosts whose replay is unfinished,
because a stale backup cannot save their newest state before then.

**Elsewhere.** By reading: the checks of removals and `service recover` count a copy in any phase. A stale backup still saves only executed states, and prints their heights.

**Test.** Two cases of `LocalStatesTest` and one of `NewerCopiesTest` failed without the fix. The reproduction script exits 0 in both cases, because the restore is refused.
A copy that stays on disk for lack of memory was not run on real processes.

**Cost and limits.** One status field, and no change to the log. A host of 0.2.0 reports only its executed height.
