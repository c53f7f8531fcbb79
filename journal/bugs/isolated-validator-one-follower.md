# An isolated validator kept its role while one follower was down

**Found by** a model, on real processes. With another domain down, the log stalled although a follower reached everyone.

**Cause.** A lagging validator resigned only if its followers were a majority without it. But an isolated one can still promise and acknowledge.

**Fix.** In a stalled log, a validator that reaches too few domains names a follower that reaches enough, if a majority including itself can elect it. The backoff between handovers applies as before.

**Test.** `PartialFailureTest.anIsolatedValidatorIsReplacedByItsOnlyRunningFollower` timed out without it.

**Cost.** None.
