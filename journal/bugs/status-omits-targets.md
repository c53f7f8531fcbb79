# `wait` ignored the size of `set_replicas`, and `status` omitted successors

**Found by** two models, on real processes. `cordon wait` reported health while a group lacked the capacity to grow from 3 to 4. `cordon status` did not list the target of a balancing move.

**Cause.** The certified state had neither. A view's size grows only as members join, and its learners omitted the successors.

**Fix.** From protocol version 5, `ObjectLearners` has the target size and the successors. `status`, `wait` and `drain` derive the copy count from that size. A successor is listed as an incomplete learner
with `successor: true`, and `wait` does not wait for it, because its domain has a copy. Taking the size from a validator's `GroupTransitions` was rejected, because one host's statement is not certified.

**Test.** `RequiredHoldersTest.theCertifiedStateHasTheSizeThatAGroupHasNotReachedYet` and `BalancerTest.theCertifiedStateListsASuccessorApartFromTheLearners` failed without the rule. `LearnerStatusTest`
covers the report.
