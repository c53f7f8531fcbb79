# Correct clocks were reported after a stall

**Found by** a model, reading the logs of a partition. Up to 25 of 66 hosts warned that their clock differed from log time, for about 2 s after the heal.

**Cause.** The first commits after a stall have blocks from before it. They advanced log time by about one sampling interval, so two samples agreed, and the length of the stall counted as an offset.

**Fix.** Log time must have advanced before both samples.

**Test.** `ClockMonitorTest`. Twenty stalls in the simulator did not show it. One more run of the partition, at 8b419812, had no warning.

**Cost.** A wrong clock is reported up to 1 s later after a stall.
