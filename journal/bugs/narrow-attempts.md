# Ineligible correct domains narrowed every attempt

A model found this by reading the placement code. It was not shown on real processes.

**Cause.** An attempt covered f further domains less the ineligible ones, as if each ineligible domain were faulty. Correct domains
become ineligible too, for example by draining too often. Then f domains that stall their candidates, which is no offence, could fill
the fourth attempt and later ones until the ineligibility ended.

**Fix.** From protocol version 3, the fourth and every later attempt may cover at least f further domains. The first three keep the limit.

**Test.** `HostileCandidatesTest.ineligibleCorrectDomainsDoNotLetStallingOnesOutlastTheFourthAttempt` has 13 stalling domains of 40. Without the fix,
with 4, 9 or 13 ineligible domains, the replacement took 21 s each time, and so missed the end of the fourth attempt at 20 s. It now meets it.

**Cost.** A vacancy that is 15 s old can have more candidates. `MassReplacementTest` still has fewer than 1,000 cancelled ones.
Nothing was measured on real processes. Slow transfers still break the 30 s.
