# A long downtime expired the change history

**Found by** a model, reading, and reproduced in the simulator. The cluster was down for four days, with a retention of three. Within 25 s of `confirm_time`, all four hosts had deleted the history, and a consumer could not read the changes from before the downtime.

**Cause.** `ChangeStore` measured the retention in log time, which steps over the downtime.

| option | result of the argument |
|---|---|
| Delete nothing for a while after a restart of the cluster | Frequent restarts would keep the history until its capacity |
| Each host remembers the step that it saw | A host that was down or is new would not copy those blocks |
| The global state lists long steps of log time, and the retention skips them | Chosen |

**Fix.** From protocol version 5 (`LISTED_DOWNTIMES`), `GlobalState.downtimes` lists the steps of at least 10 minutes, and `ChangeHistory` extends the retention by those within it. The list has 16 entries. A first draft dropped the oldest, so 16 short downtimes would have undone a long one; now its duration is added to the next.

**Tests.** `DowntimeRetentionTest.aConsumerReadsTheChangesFromBeforeTheDowntimeAfterTheTimeIsConfirmed` was an expected failure. `DowntimesTest` checks the boundaries and the full list. It did not run on real processes.

**Unconfirmed log time.** Another model found by reading that the log keeps running until operators confirm the time, and that this period counted. It is now an open downtime, which is closed at the confirmation and dropped if it is short. `TimeConfirmationTest.unconfirmedLogTimeDoesNotAgeTheChangeHistory` failed without that.

**Cost.** Up to about 300 bytes of global state. Shorter downtimes, and those before the activation of version 5, still count.
