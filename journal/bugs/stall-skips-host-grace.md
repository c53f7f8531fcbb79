# The first commit after a stall convicted running hosts

**Found by** a model, on real processes. After a network outage of 10 s, hosts that had never stopped entered purgatory, and every object lost its quorum.

**Cause.** A report that a host is down, queued during the stall, left in the first block after it. That commit still has the log time of the stall's start, so the gap that starts the grace period came a few commits too late.

**Fix.** From protocol version 5, a report in a block that is far ahead of log time convicts only after one second, or four idle rounds. The gap has shown by then. Dropping such reports was rejected: a domain whose clock is ahead could never report a host. Building reports with the block would miss a host that is still starting.

**Test.** `HostReportTest.aReportThatPrecedesTheGapOfAStallLeavesTheHostItsGracePeriod` failed without it.

**Cost.** A domain whose clock is over a second ahead has its dead hosts convicted a second later.
