# A queued request outlasted its timeout

**Found by** a model that tested the real programs. In a stalled cluster, a Java request with a timeout of 500 ms ended after 19 s, behind a burst.

**Cause.** `SigningQueue` expired waiting requests only while log time was unknown.

**Fix.** It also scans a remaining backlog every 50 ms.

**Test.** `SigningQueueTest.aRequestBehindAFullWindowEndsAtItsTimeout`.

**Cost.** Up to 20 scans a second, only while there is a backlog.
