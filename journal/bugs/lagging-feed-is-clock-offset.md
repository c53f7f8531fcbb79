# A lagging feed was reported as a clock offset (partly open)

**Found by** a model, reading. Another reproduced it in the simulator: a host whose feed is 8 s late reported its correct clock as 8.2 s ahead of log time. It was not run on real processes.

**Cause.** `ClockMonitor` subtracts the last commit's log time from the wall clock once two samples agree. They also agree at a constant lag.

**Wrong guess.** A feed page has no time of sending, so a fix seemed to need a new field. But an `OrderStatus` has the validator's active time, and the sequence of its query.

**Fix.** For a sample that is over 5 s ahead, the host sends an `OrderQuery` without objects. It subtracts the difference between the reply's active time and its own at the sample, and reports the rest. No message changes.

**Tests.** `LaggingFeedClockTest.aLaggingFeedIsNoClockOffset` failed without the fix. It now runs for three delays instead of two, so that it includes the replies. `ClockMonitorTest` checks that a real offset is still reported beside a lag.

**Cost.** One small query a second while the sample is that far ahead. Such an offset is reported one round trip later, and only if the validator answers within 64 samples. A lag below 5 s still counts in the gauge.

**Still open.** If the validator itself is behind the log at a constant distance, its domain's hosts report that distance. `aLaggingValidatorIsNoClockOffset` is an expected failure. Only another domain could tell, and it can be hostile.
