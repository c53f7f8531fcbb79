# A lagging learner filled no vacancy after a substitution or split

**Found by** a model that read `Promotions` against P4, and by random commits for the state machine.

**Cause.** A lagging learner replaces a missing member if no other is left, and so does a learner within its backoff. One that was both did not. That is the usual state of a member that was substituted for being slow. Its domain already had a candidate, so it got no other, and the vacancy lasted until the learner caught up or its backoff of 40 s or more ended.

A complete learner that cannot be promoted at once is also asked for a join. That happens while its host is reported unresponsive, or while it waits for a better-ranked candidate of a split's child. One that then lagged sent no join, and became promotable only when it expired, after 65 s.

**Fix.** A learner within its backoff comes last, under the rule for lagging learners. That rule also applies once a join is overdue.

**What remains.** A lagging learner still passes no better-ranked candidate that started with it and stalls, until that one expires. If it is the only spare, P4's 30 s are missed. The rule against false claims to be complete causes that, and is older than substitution.

One random sequence also missed P4 while the only spare and two members were all 3 s behind the order. The likely cause is that such a learner does not count as lagging, but is too far behind to send the requested join. Promoting every complete learner whose join is overdue should end that, and has not been tried.

**Test.** `SubstitutionTest.aLaggingLearnerWithinItsBackoffReplacesAMissingMemberIfNoOtherIsLeft` and `aLearnerThatLagsTooMuchForTheRequestedJoinReplacesAMissingMemberAfterOneAttempt`.
