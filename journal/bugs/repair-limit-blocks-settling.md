# After a loss of domains, hostile learners could stop settling

**Found by** a model that read `LearnerPlanner` against the repair table of `docs/learners.md`.

**Cause.** With a `copy_count` of 2f + 2, a learner that lags or reports progress keeps its position, because f + 2 of those copies are correct. That does not hold for the share that a shard keeps while domains are lost. After the loss of ten domains of 40 it has 21 copies, so seven hostile learners left 14 of the 15 that settling needs. Reports of old heights kept their positions without a limit, and feigned transfers for 16 minutes. Nothing settled, so no history was deleted and no split started.

**Fix.** The share applies only while f + 2 copies have been caught up in the last 3 minutes.

**Rejected.** Counting only unexpired learners: they expire after 4 s, so the overload after a site's loss would start transfers again.

**Test.** `RepairLimitTest`.
