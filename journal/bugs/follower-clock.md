# A new validator treated its clock as just started

**Found by** a model, testing real processes. After all wall clocks had stepped 14 minutes ahead, failovers stepped log time too, and a valid prescription
was `EXPIRED`. After a partition of 16 minutes with correct clocks, new validators left log time unconfirmed.

**Cause.** `LogClock` began at a host's first block. A follower that had run for any time therefore read its wall clock as if it had just booted.

**Fix.** The clock follows every commit. It stops stepping to the wall clock once the host has used a plausible reading in a block, or has seen a commit
that is later than its first plausible reading. Fixing the reading at the start of the process was rejected on paper: NTP often corrects a clock between the start
and the first block of a restarted cluster.

The same mistake affected a host that `set_standbys` promotes, in `LogClock` and in `DowntimeDetector`. Both now follow the feed on a host that is not a standby.

**Changed test.** A case of `ClockFaultTest` expected refusals when two of three running validators had themselves waited 20 minutes for a quorum. Their monotonic
clocks now count that time. `aLongStallThatMostValidatorsHaveMeasuredNeedsNoConfirmation` requires the right log time at the first receipt, and the refusal
is tested with one such validator.

**Cost.** None in formats or rules. **Unchanged limit:** managers of more than f domains that *start* with clocks up to 15 minutes ahead still step log time, [unless they start one at a time](rolling-restart-steps-log-time.md).

**Tests.** In `FailoverClockTest`, `aFollowerThatTakesOverIgnoresAnEarlierClockStep`, `aHostThatBecomesAStandbyIgnoresAnEarlierClockStep` and
`followersThatTakeOverAfterALongStallCountIt` failed without the fix. Both of the finder's scripts pass at e72bfa38.
