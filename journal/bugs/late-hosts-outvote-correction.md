# Hosts with correct clocks outvoted a clock correction

**Found by** a model, testing real processes. After a shutdown of 10 minutes, two of four managers started before their clocks were corrected, and log time followed them.
With all four clocks right, the cluster still approved an expired prescription.

**Cause.** The other two had observed no step. They counted as agreeing with log time, although their clocks were 10 minutes ahead of it, so the reporters had no majority.

**Fix and cost.** Such hosts now [join the report](restarts-confirm-time.md).

**Test.** `ClockFaultTest.hostsThatStartWithCorrectedClocksDoNotOutvoteALaterCorrection` fails without the fix. The finder's reproduction script exits 0.
