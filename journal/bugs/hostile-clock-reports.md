# Hostile domains and one wrong clock switched the refusal of requests

**Found by** a model, in [a review](../review-probes.md). With one correct validator an hour ahead, f hostile domains made log time unconfirmed and confirmed it again at will. Each confirmation renumbered the views.

**Cause.** Any f + 1 reports counted. That threshold is needed after a downtime, when only f + 1 correct domains may run, but it also applied while 2f running domains disagreed.

**Fix.** From protocol version 3, the reporters must also outnumber the running domains that disagree. No domain counts as running for one suspicion timeout after a stall or restart, since its
last block can be from before a downtime. So a downtime is reported as before. Hostile domains now need a correct domain to be down, when they can stall the log anyway.

The same majority could also end the refusal. That was rejected on paper: after a long downtime that most clocks have lost, the cluster would approve expired prescriptions.
So after a restart of the cluster, hostile domains and one wrong clock can prolong the refusal until that clock is corrected.

**Cost.** One field of the cluster state. If the clocks were behind at a restart and reveal a long downtime only later, the refusal starts when a majority is corrected, not f + 1.

**Tests.** `TimeConfirmationTest.hostileReportsAndOneWrongClockRenumberNoView` was an expected failure, and is unchanged. Two new cases check that absent domains outvote nobody.
`OrderingTest.noBatchIsOrderedWhileMoreThanFDomainsReportAClockAhead` required the opposite for the same input; its reports now follow a gap in log time. There is no reproduction script.
