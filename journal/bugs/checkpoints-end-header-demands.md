# Checkpoints ended the demands for delayed headers

Models found in earlier reviews that `delay-answers` and `feign-gap` failed requests for about 100 s. They blamed the sum of the
tolerated delays, and [no bucket size](../review-probes.md#open) helped.

**Cause.** A trace of `delay-answers` showed requests of one height answered at the end of a pause, and those of two earlier heights 0.7 s later, through hedges.
Hostile members report checkpoints on time. Two checkpoints later a witness dropped its demand for the header, and ignored the answer. The proposer kept
such a batch for 15 s, and its height took a slot in every request to a witness.

**Fix.** A demanded header stays due for a suspicion timeout. When a stalled height can no longer be demanded, the proposer puts its calls into a new batch
too, and the first receipt answers them.

| 13 domains, `--hostile-members 3,4,4`, seed 2 | before, 70 s | this fix alone, 50 s |
|---|---|---|
| `delay-answers` | 30 of 2,321 failed | 0 of 1,609 |
| `feign-gap` | 646 of 2,345 | 91 of 1,654; see [its own entry](gap-adds-to-pause.md) |

With all fixes, `delay-answers` failed no request in 19 domains (two seeds, 65 s) or 40 (one seed, 36 s). The slowest took 4.7 s of its 5. These runs
charged no processor time, so a busy host can still fail requests during a tolerated pause.

**Tests.** `ProbeTest.aBatchIsProposedAgainOnceItsHeadersCannotBeDemanded` and `AvailabilityUnderAttackTest.delayedAnswersFailNoRequestAfterTheFirstPause`
fail without the fix.

**Cost.** One more batch for each one that is stalled across two checkpoints.
