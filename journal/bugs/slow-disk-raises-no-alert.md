# `CordonStorageSlow` missed a slow disk

**Found by** a model, on real processes of 0.4.0. A host with syncs of 1.5 s lost its replicas, and only its purgatory showed.

**Cause.** The rule needed a backlog of 16 MiB, which a host without replicas never has.

**Fix.** The write-ahead log exports the time of its syncs, and the rule also fires at a mean of 250 ms. A reviewing model found that a window of one minute is empty at Prometheus's default scrape interval, so the rule has one of two minutes as well.

**Test.** `SlowDiskAlertTest.aSlowDiskWithoutReplicasRaisesTheAlert` was an expected failure, and now has the new series. `aFastDiskRaisesNoAlert` is its control.

**Cost.** Two reads of the clock for each sync.

**A wrong guess.** In the simulator, a member of five with syncs of 1.5 s kept its replica for 60 s. So the test uses the values that were measured on processes.
