# A learner on a full or stalled disk kept its domain from a vacancy for 64 s

**Found by** a model, on real processes, with seven domains and groups of six. The learner's domain had two healthy hosts, and over 1,100 requests failed.

**Cause.** The learner was complete, but lagged and sent no report, so it could not be promoted. No other candidate is placed in a domain that has one, and a spare has no progress timeout. It expired
after 60 s, because enough members still reported.

**Fix.** From protocol version 5, a vacancy expires a learner that has lagged and sent no report for the suspicion timeout. `StalledCandidates` then moves it to another host of its domain after 10 s. A
learner that lags but reports is unaffected, because it can be promoted.

**Cost.** A learner whose host pauses for over 4 s during a vacancy gives its group a surplus learner for 5 minutes.

**Test.** `StoppedLearnerTest.anotherHostOfItsDomainFillsAVacancyWithinTheDeadline` failed without the rule.
