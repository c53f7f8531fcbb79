# A running client's queries kept the roster of its start

A model found it while testing real processes. Once every standby had been replaced, `/v1/epochs` failed and new receipts did not
verify, although requests succeeded.

**Cause.** `ClusterQueries` and each event loop followed the membership separately, and only when they were used.

**Fix.** They share the newest verified state. That also lets an event loop start late.

**Test.** `CordonClientTest.queriesAndAnUnstartedLoopUseTheRosterThatAnotherLoopTracked` failed before the fix. The finder's
reproduction script exits 0.

**Cost.** None.
