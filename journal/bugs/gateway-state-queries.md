# An idle gateway sent f + 2 state queries instead of one

**Found by** a model, testing [an earlier fix](gateway-without-jars.md) on real processes. With 7 domains, an idle gateway got 40 replies in 20 s, and one of 0.2.0 got 10.
By computation, about 5,800 gateways would use up the query budget of each first standby of 40 domains.

**Cause.** The codec's refresh asked f + 1 standbys every 2 s, although the client tracks the same state as often.

**Fix.** A gateway uses the tracked state. It still queries if `view_window_ms` exceeds its default, because tracking is then slower.

**Test.** `ActiveCodecTest.aTrackingProcessQueriesOnlyIfTrackedStatesAreTooInfrequent` failed before the fix. The finder's reproduction script counts 10 replies, and exits 0.

**Cost.** None known.
