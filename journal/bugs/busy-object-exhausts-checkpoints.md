# A busy object used up its unsettled checkpoints

**Found by** a model, while fixing [the same stop for short intervals](unconfirmed-checkpoints-stop-object.md). It was shown in the state machine: with a suspicion timeout of 40 s and 200 heights a second, an object stopped.

**Cause.** Only the interval grew for the last 128 of the 256 unsettled checkpoints. Every 128 heights or 512 KiB still forced one.

**Fix,** from protocol version 3. Among those last 128, a batch that would force a checkpoint waits until 5T/128 after the previous one, so they outlast an unconfirmed checkpoint.
Their distance grows with T, up to 512 heights, so that small batches rarely wait. A higher limit was rejected by reading: each listed checkpoint keeps a state version in every member's memory.

**Cost.** With T = 40 s, such an object orders at most about 330 KiB a second, and a batch can wait 1.6 s. A dispute over 512 heights was not tested.

**Tests.** `UnconfirmedCheckpointTest.aLongSuspicionTimeoutDoesNotStopABusyObject` and `anObjectThatWouldExhaustItsCheckpointsIsOnlyThrottled` failed without the fix.
