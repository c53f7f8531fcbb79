# Clocks that resumed from the shutdown hid a downtime

**Found by** a model, testing. Four managers restarted with clocks that agreed with the last commit, and were then corrected by a day. A prescription that had expired 23 hours earlier was approved.

**Cause.** `DowntimeDetector` ignored every step after the first agreement.

**Fix.** On a host that recovers a commit from its disk, a step still counts for 15 minutes. That reuses the largest accepted step; the delays of NTP were not measured. Without any end, one wrong step would stop a cluster months after its restart.

**Tests.** `ClockFaultTest.clocksThatResumeFromTheShutdownHideNoLong…` fails without the fix. `aStepLongAfterARestart…` covers the end.

**Cost.** If most domains have just restarted, a wrong step of over 15 minutes in them stops requests until it is undone.

**Open.** A later correction is still ignored. So is one of up to 15 minutes, toward which log time only slews: stepping would delete valid records after a wrong step.
