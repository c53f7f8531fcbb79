# `backup --source` failed for an object without writes

**Found by** a model that ran the runbook's commands on real processes. With 7 domains and 6 objects, five of them never used, the backup waited 30 s for each of those and exited 1:
`no host that answered has a copy`.

**Cause.** The checkpoint at height 0 writes the empty state's root as no bytes, and hosts offer its hash. `OfferRanking` dropped those offers as another root at the settled height.

**Fix.** It treats the two encodings as one state.

**Test.** `OfferRankingTest.anOfferOfTheEmptyInitialStateIsTheSettledCheckpoint` failed without the fix. On a stalled cluster of five real managers, the command then saved two unused objects and a used one in 4 s.

**Cost.** None known. Only the command changed.
