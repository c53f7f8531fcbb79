# A slow domain displaced its own members every 5 s

A model found it by reading the rule for [slow domains](../../docs/placement.md#late-domains), and showed it on six real managers in four domains.

**Symptom.** One domain was down, and syncs on two hosts of another took 0.7 s for 12 s. From 35 s after that fault, its six objects changed views 36 times in 30 s, in both of two runs.
No request failed then. By reading, this lasts 4 minutes, and each change adds two offences, so the correct domain ends up ineligible for hours.

**Cause.** A slow domain's member is displaceable while the others are no quorum. Unlike a late domain, a slow one has hosts outside purgatory, so it got the candidate itself.
That was displaceable as soon as it joined. Two slow domains displaced each other in the same way.

**Fix.** A member that is leaving only because its domain is slow yields to no candidate of a slow domain (`Demand.isReplacementIneffective`). One that f + 1 domains complain about still does.

**Tests.** Both tests of `SlowDomainTest` fail without the fix. The finder's script now sees no view change.

**Cost.** None was seen. Slow domains exist only from protocol version 3.
