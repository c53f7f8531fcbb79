# A stalled candidate keeps a restarted host from being ready (open)

**Found by** a model, with extended seed 12639 at 061ed997. Host 4 never had a copy, and restarted. It reported "the host may have lost a copy, and object 0 has only 4 of 7 complete copies" 85 s after the end of all faults, and still 200 s later. The object kept its four members. It was not reproduced on real processes.

**Cause.** No host had capacity for a learner, so the object could never have seven copies. Two silent hostile domains ranked above the worst member, and so kept candidates, which never completed. `MissingCopies.awaitsCopy` counts any incomplete candidate, even an expired one. `RebuildMonitor.findPossibleLoss` limits the wait only once the host's own domain has a copy, and that domain could get none. The wait came with 411716e3, after 0.4.0.

**Test.** `StalledCandidateReadinessTest.aHostThatNeverHadACopyIsReadyAfterARestart` is an expected failure.

**Left to try.** Limit the wait if the host's domain has neither a candidate nor capacity for a learner, and the view is full. That must not make a host ready while the copy that it lost is still being rebuilt elsewhere. It was not attempted, for lack of time.
