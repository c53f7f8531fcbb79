# An empty view hung the client permanently

A model found it while testing real processes. After all members of a busy object had paused for 5 s, the gateway answered no
request, while `/readyz` was 200.

**Cause.** A large batch that was recorded under an empty view set the number of proposers to 0, and the next request divided by
it. Each such exception skipped the signing queue's bookkeeping, until the queue started no task.

**Fix.** There is always one proposer. An exception while signing, submitting or hedging ends that request alone: as `Refused`
only if it was not sent. One in a verification task or a revocation listener no longer cancels the other tasks. The simulator's
environment rethrows these exceptions, so it still detects them.

**Test.** Two tests of `ClientFailureTest` and `SigningQueueTest.exceptionsOfSignersAndOfTheReceiverEndOnlyTheirOwnRequests`
failed before the fix. The finder's reproduction script, which depends on a race, exited 0 in one run.

**Cost.** None.
