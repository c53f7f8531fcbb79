# The gateway was ready while log time was unconfirmed

A model found it while testing real processes. `/readyz` was 200, and every request got 504.

**Cause.** `StateTracker` did not read the standing.

**Fix.** While the newest detailed state has `time_unconfirmed`, the client is not ready and sends nothing, so requests get 503.

**Test.** `ClientFailureTest.nothingIsSentWhileLogTimeIsUnconfirmed` failed before the fix. The finder's reproduction script exits
0.

**Cost.** None.
