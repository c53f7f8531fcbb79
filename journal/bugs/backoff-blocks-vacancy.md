# A lagging learner filled no vacancy after a substitution or split

**Found by** a model that read `Promotions` against P4, and by random commits for the state machine.

**Cause.** A lagging learner replaces a missing member if no other is left, and so does a learner within its backoff. One that was both did not. That is the usual state of a member that was substituted for being slow. Its domain already had a candidate, so it got no other, and the vacancy lasted until the learner caught up or its backoff of 40 s or more ended.

A complete learner that cannot be promoted at once is also asked for a join. That happens while its host is reported unresponsive, or while it waits for a better-ranked candidate of a split's child. One that then lagged sent no join, and became promotable only when it expired, after 65 s.

**Fix.** A learner within its backoff comes last, under the rule for lagging learners. That rule also applies once a join is overdue.

**Two further cases.** A lagging learner passed no better-ranked candidate that started with it and stalled, until that one expired. It now does from the vacancy's fourth attempt. And the only spare could be too far behind for the requested join without counting as lagging, if members were as slow. Every complete learner that has sent no join by the end of its attempt is now promoted. Promoting also those that had sent one let hostile candidates pass reserved vacancies (`ReservedVacanciesTest`).

**Test.** `SubstitutionTest.aLaggingLearnerWithinItsBackoffReplacesAMissingMemberIfNoOtherIsLeft` and `aLearnerThatLagsTooMuchForTheRequestedJoinReplacesAMissingMemberAfterOneAttempt`.
