# A candidate that never caught up kept its host

**Found by** a model, reading [the fix for stalled candidates](stalled-candidate.md). It was reproduced in the simulator, with 900 ms for each compute task of one host.

**Cause.** Any replay without a missing input counted as progress, even if the order grew as fast.

**Fix.** A copy that lags too much for a join reports progress only when it has fewer unexecuted heights than at any check since it fell behind.
A comparison with the previous check alone was rejected on paper: jitter around a constant lag would pass it.

**Cost.** If all hosts of a domain are that slow, the candidate moves among them and repeats its transfer. The timeout doubles with each cycle.

**Test.** The case `slow execution` of `RebuildTest.aHostThatCannotBecomeReadyDoesNotBlockItsDomain` had no replacement after 30 s without the fix.
