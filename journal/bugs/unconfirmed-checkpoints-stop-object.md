# Unconfirmed checkpoints stopped a full group

**Found by** a model, testing real processes: 10 domains, a group of 4, checkpoints every 100 ms and a suspicion timeout of 15 s. After one member was killed and replaced, the object gave no receipt for 43 s.

**Cause.** Where q is at most f, a checkpoint then stays [unconfirmed](../../docs/checkpoints.md#reports) for five suspicion timeouts, and an object stops at 256 unsettled checkpoints.

**Fix,** from protocol version 3. From 128 unsettled checkpoints, the interval is long enough for the other 128 to last ten timeouts. The default intervals are longer already.
Ending the wait at the limit was rejected on paper: a captured group could then shorten it by ordering many heights.

**Test.** `UnconfirmedCheckpointTest.aShortCheckpointIntervalDoesNotStopTheObject` fails without the fix. In one rerun of the finder's reproduction script, the longest gap was 0.8 s.

Every 128th height is a checkpoint too, which needed [another fix](busy-object-exhausts-checkpoints.md).

**Cost.** A rule of the log. Such an object has fewer checkpoints than its interval asks for; the longer replays were not measured.
