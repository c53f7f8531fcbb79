# Attackers got correct hosts into purgatory

**Found by** models, in the attack matrix and in a [review](../review-probes.md) of the probes.

**Cause.** False accusations and feigned gaps make correct witnesses demand work of correct members. In a trace of `false-accuse`, hosts that were 72 to 100% busy
all reached 100%, and two answered 1 to 2 s late. The hostile domains' free complaints completed a majority, and every majority meant purgatory.

**Fix.** A member that still delivers gets only [slow complaints](pause-purgatory.md). Hostile domains can send the other kind, but they are no majority.

| simulated runs with a correct host in purgatory | before | after |
|---|---|---|
| The setting of `CorrectHostSanctionTest.falseAccusationsSanctionNoCorrectHost`, seeds 1 to 12 | 12 | 0 |
| `flood-gaps` in 13 domains, against three hosts that share six groups with four hostile members, at CPU slowdowns 6 and 8 | 2 of 2 | 0 of 2 |

With equally slow hosts and random groups, `flood-gaps` sanctioned nobody before the fix either, in 7 to 19 domains. Neither attack was run on real processes for this fix.

## Open

**The victims still lose their seats:** 6 to 28 members in 40 s of `false-accuse`, and all 18 under `flood-gaps`, as before. The substitutes can be hostile.
`feignedGapsCauseNeitherPurgatoryNorDisplacement` asserts the fix, and is an expected failure for the displacement.

Two rules were rejected on paper, because a captured group could use either to starve its correct member: excusing a voter while it serves other gaps, and one handover at a time
for each asking domain.

A rule for busy witnesses [kept the seats and failed five times as many requests](pause-purgatory.md#why-the-displacement-stays).

**A side effect of the fix,** which a model saw on real processes: two slow hostile domains can replace each other in a group every 6 s. By reading, that needs a group without another free domain,
since an ineligible one ranks last and waits only 5 s. Those groups had five correct members and no late failure, so it was not changed.

**Cost.** That of [slow complaints](pause-purgatory.md#cost-and-what-is-open): a hostile member that delivers late is displaced without a purgatory.
