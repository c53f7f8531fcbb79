# A removal did not await a copy that was downloading its state

**Found by** a model, reading.

**How it showed.** Of four holders, one was downloading its state. The wait for the change history without a second one passed at once, with f + 1 complete histories. The log then applies the removal when the download ends, before the history is copied.

**Cause.** Such a copy reported no history state, and the wait ends if no holder is copying.

**Fix.** It reports `COPYING`, and each received chunk changes `missing_change_ms`, so that a long download counts as progress. In a group without a quorum it still reports nothing: its download may have no source, and the change that restores the object must not wait for it.

**Cost.** `wait`, `drain` and removals also await downloads while fewer than f + 2 domains have the history. A download that gets no chunk for a minute counts as faulty, as any holder without progress does.

**Test.** `DownloadHistoryStatusTest` fails without the fix.
