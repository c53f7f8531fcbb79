# Hosts that were not validators slewed away from log time

**Found by** a model, reading. In the simulator, four hosts had clocks 14 minutes ahead for two hours. When they became the standbys, log time stepped by 72 s.

**Cause.** `LogClock` slewed toward the wall clock whether or not the median followed.

**Fix.** It slews forward only while it is less than one suspicion timeout ahead of the committed time, which bounds such a step.

**Test.** `FailoverClockTest.hostsThatBecomeStandbysTogetherHaveNotSlewedAwayFromLogTime` fails without the fix.

**Cost.** No clock slews forward during a stall.
