# A slow clock and one old state could set a backup's start time

**Found** by a model, reading. It was not reproduced on real processes.

**Cause.** A state query ended 200 ms after the first reply that agreed with the client's estimate of log time. With a clock that is behind, an old state agrees, so `backup` could omit later writes. `drain` used the same estimate.

**Fix.** Both first wait for 2f + 1 domains, or until every standby has answered or failed. A machine that reaches fewer domains still depends on those or on its own clock.

**Test.** Without the fix, `ClusterQueriesTest.oneOldStateThatAgreesWithASlowClockDoesNotDecideTheLogTimeOfAQuorumQuery` gets an estimate that is 60 s behind.

**Cost.** Up to 10 s at the start, if more than f domains are silent.
