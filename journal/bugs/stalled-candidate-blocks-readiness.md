# A stalled candidate kept a restarted host from being ready (partly open)

**Found by** a model, with extended seed 12639 at 061ed997. Host 4 never had a copy, and restarted. It reported "the host may have lost a copy, and object 0 has only 4 of 7 complete copies" 85 s after the end of all faults, and still 200 s later. The object kept its four members. It was not reproduced on real processes.

**Cause.** No host had capacity for a learner, so the object could never have seven copies. Two silent hostile domains ranked above the worst member, and so kept candidates, which never completed. `MissingCopies.awaitsCopy` counts any incomplete candidate. `RebuildMonitor.findPossibleLoss` limits the wait only once the host's own domain has a copy, and that domain could get none. The wait came with 411716e3, after 0.4.0.

**Fix.** A host does not wait for candidates that can add no copy. That holds if the view is full, f + 2 domains have a copy, each incomplete candidate ranks above the worst member, and neither a free host nor one of the group has capacity for a learner.

**Rejected on paper.** Limiting the wait whenever the host's domain has no candidate and no capacity. A full host can lose a member whose copy is then rebuilt elsewhere, and it would be ready too early.

**Tests.** In `StalledCandidateReadinessTest`, `aHostThatNeverHadACopyIsReadyAfterARestart` was an expected failure, and `aHostWithANewDiskWaitsForTheCopyThatIsRebuiltElsewhere` checks the other side, as does `MissingCopiesTest`. Seed 12639 passes.

**Still open.** The host's domain has no capacity for a learner, another domain has, and its candidate stalls while the object is below its copy count. The host does not know whether it had a copy, nor whether that transfer advances, so this looks like the slow replacement of a lost copy. The log would have to publish one of the two. `aFullHostIsReadyBesideAStalledLearner` is an expected failure.

**`cordon drain` waited too,** as a model found by reading. Another reproduced it in the simulator: 20 s after a drain, the check of the certified state still named the object. It was not run on real processes. The drain now uses the same rule. `aDrainDoesNotWaitForACandidateThatCanAddNoCopy` failed without that, and `MissingCopiesTest` checks the other side.

**Still open for drains.** A stalled learner that would add a copy blocks every drain until its timeout, so one hostile domain can do that to an object below its copy count. `aDrainEndsBesideAStalledLearner` is an expected failure.

| rejected on paper, for both waits | reason |
|---|---|
| A time limit, or a learner's expiry | A correct transfer can be slower than any limit, and others can starve it. Each replaced disk would then cost a copy. |
| No wait above f + 2 copies | Successive replacements would reduce every object to f + 2 copies, of which f can be hostile. |
| No wait for the learners of up to f domains | The replacement of the lost copy is usually the only incomplete learner. |
