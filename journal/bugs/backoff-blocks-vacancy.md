# A lagging learner within its backoff filled no vacancy

**Found by** a model that read `Promotions` against P4.

**Cause.** A lagging learner replaces a missing member if no other is left, and so does a learner within its backoff. One that was both did not. That is the usual state of a member that was substituted for being slow. Its domain already had a candidate, so it got no other, and the vacancy lasted until the learner caught up or its backoff of 40 s or more ended.

**Fix.** It comes last, under the rule for lagging learners.

**Test.** `SubstitutionTest.aLaggingLearnerWithinItsBackoffReplacesAMissingMemberIfNoOtherIsLeft`.
