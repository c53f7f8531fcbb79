# A liar's own corroboration counted toward its exclusion

**Found by** a model, testing real processes. A hostile host accused its own domain, which was then excluded with only f independent corroborations.
`cordon audit` reported that in every later run.

**Cause.** `Exclusions` did not compare the corroborating domain with the accused one.

**Fix.** From protocol version 3 it ignores such a corroboration. The record's rule X3 is unchanged, so that records of earlier releases still verify; f + 1 domains
include a correct one even if the accused is among them. `audit` still reports such an exclusion of version 2, because it was not independently corroborated.

**Cost.** A rule of the log.

**Test.** `CorroborationTest.theAccusedDomainIsNoCorroborator` failed without the fix. The finder's script passes at e72bfa38.
