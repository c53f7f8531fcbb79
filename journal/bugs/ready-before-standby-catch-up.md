# An emptied follower was ready before it knew of the management history

**Found by** a model, reading, and reproduced in the simulator. A standby that was not its domain's validator started with an empty disk, and its catch-up was delayed. It became ready with no record of the history, so operators could empty the next disk.

**Cause.** [The wait for the history](ready-without-history.md) counted the records below the standby's snapshot. Before its catch-up it has none, so the count was 0, and the validator's feed met the other conditions. The check of a removal used the same count.

**Fix.** A standby that has applied no commit, or is over a suspicion timeout behind its host's feed, counts at least one missing record.

**Test.** `HostMaintenanceTest.anEmptiedFollowerIsNotReadyUntilItHasCaughtUp` fails without the fix.

**Cost.** A follower's start includes its catch-up.
