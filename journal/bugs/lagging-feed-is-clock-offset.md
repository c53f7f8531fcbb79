# A lagging feed is reported as a clock offset (open)

**Found by** a model, reading. Another reproduced it in the simulator: a host whose feed is 8 s late reports its correct clock as over 5 s ahead of log time.

**Cause.** `ClockMonitor` subtracts the last commit's log time from the wall clock once two samples agree. They also agree at a constant lag.

**Not fixed.** A feed page has no time of sending and answers no request, so a host cannot tell a delay from an offset. That needs a new field. A standby could use the other domains' claims, which would leave the other hosts' reports; that was not attempted.

**Test.** `LaggingFeedClockTest.aLaggingFeedIsNoClockOffset` is an expected failure.
