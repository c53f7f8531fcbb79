# A stall leaves correct proposers in debt

**Found by** a model, with other seeds of `OverloadTest.latencyIsNormalTwoSecondsAfterALongStallOfTheGroups`. At
`83426551`, seeds 9 and 11 had a p99 of 550 and 452 ms two seconds after a stall of 20 s, against a limit of 400 ms.

**Cause.** During the stall a proposer sent two batches a second and left most of its tokens unused, but its bucket holds
only 6. Afterwards, up to 15 stalled batches executed within about a second. Their requests had expired or had been
hedged, so each cost the minimum charge of 3 rounds. A trace of seed 9 showed balances of -19 at 1.4 s after the stall,
and no proposal until 2.3 s.

**Fix.** Tokens beyond a `RoundBucket`'s capacity go to a reserve of 84, which is 3 for each batch that can be in
flight. At the proposer and its voters, the reserve pays up to 3 rounds of the charge of a batch that waited long for its
order. That wait follows from the batch's expiry and the entry's log time, so they agree on it.

| minimum wait, on `83426551` | p99 of the scenario | `BridgeCostTest`: endorsers for a height, at most 10 |
|---|---|---|
| No reserve | Seeds 9 and 11: 550 and 452 ms | 8.78 |
| 250 ms | Seeds 1 to 24: 216 to 274 ms | 10.03, so it fails |
| 1.2 s | Seeds 9 and 11: 247 and 264 ms | 8.78 |

With rounds of 50 ms, ordinary batches can wait 250 ms too, so 1.2 s was chosen. A reserve that pays the whole
charge gave the same latencies for 8 seeds, and would allow large replays.

The reserve also pays up to 4 rounds for each distinct request that another batch executed in the last 1.2 s, as when
[a client sends new requests to all members](redundant-calls-block-proposer.md). A failed attempt let it pay every charge
for size: six hostile batches of 400 replays then caused no debt, and `VotingTest` failed.

**Test.** `StalledBatchChargeTest`, which fails without the reserve, and `RoundBucketTest`.

**Cost.** No token is added, so a proposer's lasting rate is unchanged. A burst of a hostile proposer's redundant batches
can be charged up to 84 rounds less, once for each 84 tokens that it left unused. `ReplayFilter` still limits that burst.
Nothing was measured on real processes.
