# Open: a long downtime expires the change history

**Found by** a model, reading, and reproduced in the simulator. The cluster was down for four days, with a retention of three. Within 25 s of `confirm_time`, all four hosts had deleted the history, and a consumer could not read the changes from before the downtime.

**Cause.** `ChangeStore` measures the retention in log time, which steps over the downtime.

| option | result of the argument |
|---|---|
| Delete nothing for a while after a restart of the cluster | Frequent restarts would keep the history until its capacity |
| Each host remembers the step that it saw | A host that was down or is new would not copy those blocks |
| The global state lists long steps of log time, and the retention skips them | Should close it. Not built. |

**Test.** `DowntimeRetentionTest.aConsumerReadsTheChangesFromBeforeTheDowntimeAfterTheTimeIsConfirmed` is an expected failure.
