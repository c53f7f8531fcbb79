# One wrong clock could confirm years of future time

**Found** by a model, testing. `restore cluster` ran with a clock 3 years ahead. When the hosts later restarted 2 years ahead, log time followed them and deleted a valid prescription.

**Cause.** `LogClock` follows any wall clock below a confirmed time, and the genesis file's never lapsed. `confirm_time` was limited only by the clock that supplied it.

**Fix.** The genesis file's confirmation holds only until a host knows a commit. `change prepare` and `submit` refuse a `confirm_time` more than 24 hours after the median of the domains' clocks.

**Not built.** An expiry of `confirm_time` in the log needs protocol version 3, and a replay after a restart would apply it again. A confirmation can therefore still lead by the documented 24 hours.

**Tests.** `RestoreClockTest` and `ChangeInputsTest.aConfirmedTimeIsAtMostADayAfterTheClocksOfMostDomains` fail without the fixes. The finder's reproduction script exits 0. On four real processes, `prepare` refused clocks 2 and 3 years ahead, and confirmed a downtime of 5 days.

**Cost.** Clocks that are corrected after a restored cluster's first commit need `confirm_time`, as in any other cluster.
