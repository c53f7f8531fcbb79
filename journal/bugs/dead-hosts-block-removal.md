# Two dead hosts without a copy blocked each other's removal

**Found by** a model, with eight real managers in four domains and `copy_count: 1`. `change prepare` of either removal waited for the other host as a "possible learner", although the object had no learner. It was a regression of 9577a09e, and was never released.

**Cause.** With `copy_count` at most f, f + 1 domains are never complete, so a removal always awaits silent holders. `ChangeHistoryCheck` took every host of a domain without a member for one.

**Wrong guess.** That commit assumed that the certified state lists no learners. `GlobalState.learners` lists them from protocol version 4, which also introduced the change history.

**Fix.** A removal awaits the silent members, learners and successors that the certified state lists. A former holder copies no blocks, so it matters only as the source of a gap. While the history has a gap, a removal still awaits every silent host.

**Test.** `ChangeHistoryCheckTest.aSilentHostWithoutACopyDelaysARemovalOnlyWhileTheHistoryHasAGap` failed without the fix.
