# An ntpd without a server ended the wait for NTP

**Found by** a model that recorded ntpd's calls. At its start it sets the kernel's `maxerror` to 16, its limit in seconds, which the kernel reads as microseconds. The manager and `timedatectl` took anything below 16 s as synchronized, so [stopped clocks](saved-clock-hides-downtime.md) hid a downtime.

| option | verdict |
|---|---|
| Require that `STA_UNSYNC` is clear | ntpd clears it when it loads its drift file, and chrony leaves it set without `rtcsync` |
| Wait until `maxerror` falls | Every start after a boot would wait for a poll, of up to 17 minutes |
| Ask each NTP client by its own protocol | A container reaches none of them |
| Reject 16 + 500 n | Chosen. The kernel adds exactly 500 a second, so the initial value stays recognizable at any age. |

**Fix.** `KernelClock.isMeasuredError`. `cordon.service` now permits `adjtimex`, so that the manager's wait applies under the unit too. Without capabilities that call cannot set the clock.

**Test.** `ClockSynchronizationTest.theInitialErrorOfNtpdIsNoSynchronizationAtAnyAge`. No real boot was tested.

**Cost.** One measurement in 500 has that remainder, and delays the start until the next poll.

**What remains.** An NTP client that is configured to report synchronization without a source, such as one with a local reference clock.
