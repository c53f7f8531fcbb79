# Removing an excluded domain did not release a pending exclusion

**Found by** a model, testing real processes. With 7 domains, two excluded and a third proven, operators removed an excluded one as the runbook says. The liar stayed.

**Cause.** The limit of automatic exclusions is the f of the configured domains. With 3f + 1 of them, the removal lowered the limit together with the count.

**Fix.** From protocol version 3, the excluded domains whose removal began the current epoch still count as configured. Counting them for ever was rejected, because the
limit would grow with each incident. A cluster with fewer than four active domains excludes nobody, since one corroboration would suffice there.

**Cost.** A rule of the log.

**Test.** `CorroborationTest.removingAnExcludedDomainAllowsOneFurtherExclusion` failed without the fix. The finder's script passes at e72bfa38.
