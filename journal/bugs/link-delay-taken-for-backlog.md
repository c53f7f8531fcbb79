# A rise of a link's delay was taken for a backlog of unread calls

**Found by** a model that tested [the fix of the overload](overload-regression.md) on real processes. No release has it.

**How it showed.** A proxy raised the delay from one client to four busy hosts by 1.2 s, for 20 s. In two runs, 1,788 and
947 of its 4,000 requests failed as `OVERLOADED`. With 0.4.0, none did.

**Cause.** `ConnectionBacklog` took every delay above the connection's lowest for a queue. Jitter satisfied the condition
that it had not shrunk, and the lowest delay rose by only 1% of the elapsed time.

**Fix.** A delay that begins with a step of 250 ms or more is a queue only once it has grown by another 250 ms. A delay
whose minimum is the same in two successive seconds, within 25 ms, becomes the connection's lowest.

**Test.** `ConnectionBacklogTest.aStepInTheLinkDelayHasNoCallRefusedAndHidesNoLaterQueue` and
`refusalsEndWhenAGraduallyRisenDelayStaysConstant` fail without the fix.

In one rerun on real processes, 200 requests failed in the first 4 s, all with the older refusal "faster than the object
completes them", and none afterwards. The cause of those 200 was not traced.

**Cost.** A real queue that grows by less than 25 ms a second is not detected. While a link's delay is still rising, or if
jitter adds 250 ms to a step, a busy host can refuse calls until the delay has been constant for 2 s. Telling these
apart needs the transport's knowledge of unread bytes, which was not tried.

**In the simulator,** a step of 1.2 s at four fifths of the capacity fails 29 of 3,000 requests, all sent 1 to 3 s after the step. They time out, and the one that was read had that
older refusal. At half of the capacity none fails. `OverloadLimitsTest.aStepInTheDelayOfAClientsLinkFailsNoRequest` is the expected failure.
