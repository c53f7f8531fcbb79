# Both histories of a rollback had the same view

**Found by** a model, testing real processes after [the change to boot ids](rollback-evidence.md). Three of four hosts were stopped, copied, restarted and later rolled back to the copies, with correct clocks.
A gateway audited a lost receipt with the fourth host, and its correct signer was excluded. The same script passed its one run with 0.2.0.

**Cause.** The views were renumbered in the first commit with f + 1 new boot ids. Its log time comes from the previous round, which can be from before the downtime. Both restarts from the copies thus chose one number.

**Fix.** The views are renumbered three commits later, when every block that determines log time follows the restart. Until then the log ignores corroborations of order evidence.
The timestamps of the f + 1 new blocks are no substitute: a hostile domain could lower their minimum or raise their maximum.

**Cost.** One field of the cluster state, from protocol version 3. A lie about the order in those three commits excludes nobody.

**Tests.** `RestartViewTest` fails without the fix. It restarts only Q domains at first; two drafts that restarted all four passed without the fix. `PendingRenumberingTest` covers the three commits.
Two cases of `CorroborationTest` now wait for the renumbering. The finder's reproduction script failed 3 of 5 runs before the fix and none of 4 after it.
