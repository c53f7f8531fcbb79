# `awaitAudits` did not return after `close`

A model found it while testing real processes. With a member down, a waiting thread stayed blocked when another closed the client.

**Cause.** It polled with a timer, and a closed loop runs none.

**Fix.** It also returns when the loop has closed.

**Test.** `CordonClientTest.closingReleasesAThreadThatAwaitsAudits` failed before the fix. The finder's reproduction script exits
0.

**Cost.** None.
