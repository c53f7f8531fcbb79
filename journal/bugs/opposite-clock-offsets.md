# `status` gave one offset for clocks that differ in opposite directions

**Found by** a model, with real managers. With one clock 20 s behind and another a day ahead, `cordon status` said that both were 86400 s ahead of log time. The gauges were right.

**Cause.** `ClockWarnings` printed the median of all excessive offsets. It also counted both directions toward the majority for which it suggests `confirm_time`.

**Fix.** Each direction has its own warning. Named hosts get the range of their offsets, and a majority its median.

**Test.** The three tests of `ClockWarningsTest` failed without the fix.
