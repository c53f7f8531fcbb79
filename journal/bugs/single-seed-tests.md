# Three tests passed only with some seeds

**Found by** a model, reading the journal.

| test | cause | other seeds now |
|---|---|---|
| `MassReplacementTest`, 15 s target | Fixed by 143f3bfc, before 0.2.0: seed 30 takes 15.6 s on its parent and 7.0 s on it | Four attacks on seeds 14 to 129: at most 10.0 s. The whole class passes on seeds 2 to 21. |
| `AttackTest.aPauseOfTwoStandbysOnSlowMachinesSanctionsNobody` | Presumably [the complaints after a pause](pause-purgatory.md); not bisected | Seeds 2 to 21 pass |
| `UnknownOutcomeTest`, expiry during the outage | Below. Five of seeds 0 to 9 were undecided. | 98 of seeds 0 to 99 are proven |

## The history checker

After an expiry, the search cannot correct a wrong guess by approving another claim. It guessed wrong in three ways.

| cause | fix | seeds in the test |
|---|---|---|
| A late repeat shows a fill number above every count that was observed, or is taken for a new approval | Count up to that number before the expiry. Every approval after it is a repeat. | 2, 6 |
| A count does not show which of several reversals returned a fill, but another result does | A second pass of `ExecutionEstimate` prefers the claims on which the first one contradicted itself | 14 |
| Such a claim was approved and then reversed, both with unknown outcomes | Both requests count as likely | 59 |

Each seed was undecided before its fix. Only the order of the search changed, so a proof is still a complete execution.

**Open.** Seeds 0 to 59 guided these fixes. Of the next 40, seeds 69 and 72 are undecided. Seed 69 is the expected failure `provesAnOutageWithAnExpiryWithinTheSearchBudget`.

**Cost.** Only the test kit changed. The time of the second pass was not measured.
