# A slow disk put a correct host in purgatory

A model found it while testing six real managers in four domains.

**Symptom.** One domain was down, so every quorum needed all other members. Syncs on two hosts of one domain took 1.2 s. In both of two runs they entered purgatory,
and in one so did the domain's healthy host. A member that is [only slow](../../docs/probes.md#lateness) must be displaced without that.

**Cause.** A witness looks for a demanded vote in the batch's tally, but the vote that completes a quorum removes the tally. So the slowest member's votes never counted as deliveries,
and the waits for its vote and its header added up to withholding.

**Fix.** A validator also tells its witnesses the voters of a queried batch that is ordered and not settled (`OrderQueries.findTally`).

**Tests.** Without the fix, `SlowDiskSanctionTest` fails. With syncs of 1.2 to 2 s, 24 of 50 simulations had a purgatory entry, and now none has. The finder's script passed three runs of three.

**Limit.** With simulated syncs of 2.2 s or more, the host still enters purgatory: one item can need two syncs, which exceeds the allowance for delivering nothing.
`SlowDiskSanctionTest.aMemberWithSyncsOfThreeSecondsStaysOutOfPurgatory` was an expected failure until members [reported slow syncs](../sanctions-with-learners.md#slow-syncs).

**Cost.** One lookup for each queried batch without a tally. No rule of the log changes.
