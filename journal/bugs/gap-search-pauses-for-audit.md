# The search of a gap paused for a whole audit

**Found by** a model, reading.

**How it showed.** After an hour, a copy stopped asking for the block of a gap until it had audited all later blocks: 33 s for a history of 10 MB, and up to a day for a large one. It reported `UNAVAILABLE` meanwhile. So waits passed although the only source had returned, and a removal of that host would lose the blocks.

**Cause.** A `ChainWalk` has one position, which served either the audit or the search.

**Fix.** They take turns: the audit keeps its position, and runs in the 10 s between two rounds of the search. It now starts after the usual 10 minutes.

**Cost.** An audit beside a gap is slower by the length of those rounds. A wait can still pass between a source's return and the next round.

**Test.** `ChangeHistoryStatusTest.theSearchOfAGapContinuesDuringAnAudit` fails without the turns. Run for an hour of simulated time, it also failed on the earlier code.
