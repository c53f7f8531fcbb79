# A clock step before the first commit stopped a new cluster

**Found by** a model, with seed 9857 of 0.4.0. All wall clocks stepped forward by 72 minutes after the first proposals. Clients then refused every request as stale.

**Cause.** A validator's `LogClock` stops following the wall clock at its first block, and a follower's only after a later commit. Followers took the second time, and compared the median only with the time of their first proposal, so they never stepped back.

**Fix.** Each further forward step to the wall clock starts the provisional proposals again. That also covers a step after the eighth proposal, and one after a restart.

**Test.** `StartupClockStepTest` steps the clocks between round 2 and the first commit. Without the fix, followers report the step as the age of their state, for steps of 5 and of 72 minutes. Its first form demanded receipts, wrongly: validators that start 72 minutes behind report a downtime, which operators must confirm. Its second form stepped after round 1, and passed without the fix, because followers count proposals only from round 2.

**Cost.** None.
