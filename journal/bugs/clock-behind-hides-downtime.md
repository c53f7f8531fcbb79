# Clocks that started behind log time hid a downtime

**Found by** a model, testing. Managers started 60 s behind the last commit, and their clocks were then corrected by a day. An expired prescription was approved.

**Cause.** `DowntimeDetector` trusted a clock that was within 15 minutes of log time in either direction, and ignored its later steps.

**Fix.** It trusts no clock that any commit is over 1 s ahead of, which is the bound of `LogClock`. Comparing only with the current commit was rejected by reading: the clock can agree with an older one during the replay.

**Test.** `ClockFaultTest.clocksThatStartBehindLogTimeHideNoDowntimeAfterTheirCorrection`. The finder's reproduction script passes.

**Cost.** After a start with such clocks in most domains, a wrong step of over 15 minutes stops requests until it is undone.
A clock that boots with a time at or after the last commit still hid the downtime; a [later fix](saved-clock-hides-downtime.md) covers a part of that.
