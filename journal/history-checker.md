# Checking histories with unknown outcomes

## Problem

Receipts give each certified request a position, so those need a replay and no search. A request that timed out may have
executed anywhere after it was sent. An outage leaves thousands of these on a hot prescription, and a later result shows only
how many executed. Trying subsets is exponential; ignoring the prescription would skip the key most likely to show a bug.

## Options

1. Bounds only (used fills lie between the claims that must hold one and those that may). Linear, but it passes wrong
   histories, such as a count that rises and then falls with no reversal. Kept only as a fast disproof.
2. A complete search with memoization. Decides small cases; its first level alone has one branch for each unknown request.
   Kept for disproofs, with 0.5% of the budget.
3. Sending each timed-out request again after the run, with a long retention, to read its stored result. Not built: it would
   grow the deduplication tables of the run being measured, and `check` must also take histories from other tools.
4. A guided search for one execution (chosen, with 1 and 2). Any execution found is a proof, so heuristics cost time but not
   soundness. If nothing is proven either way, the check is reported as undecided and the run fails.

## Measurements

`UnknownOutcomeTest` runs the real service: 12,000 requests on one prescription, 4,000 of them unknown (about 2,600 writes).

The first guess was that using the claims that are reversed soonest is always best, because a wrong choice can be made up for
by approving another later. With that ranking, its opposite and random mutation, 3 of 9 cases ran out of budget on the first
seed: all unknowns executed, expiry during the outage, and a 500 ms refill interval. In the last two a later approval is not
possible. In the first, a repeat showed a fill number that the search had passed over.

The fix, made as one change, was to read the answer from the history (`ExecutionEstimate`: the counts around a later reversal
show whether its claim held a fill), and to apply claims with known fill numbers eagerly. Counting `NO_FILLS_LEFT` as an
observation then took the 12-fill, 500 ms case from 9 to 10 of 10.

Ten seeds each, on a machine with about three runnable threads a core, so the times are rough:

| fills | refill interval | unknowns executed | proven | slowest |
|---|---|---|---|---|
| 1,000,000 | none | 2%, 50%, 100% | 30 of 30 | 3 s |
| 1,000,000 | 500 ms | 50% | 10 of 10 | 16 s |
| 3,000 | none | 50% | 10 of 10 | 22 s |
| 12 | none, 500 ms, 100 s | 50% | 30 of 30 | 9 s |
| 1,000,000, expiring during the outage | none | 50% | 5 of 10; the rest undecided | 56 s |

The last row was [mostly fixed later](bugs/single-seed-tests.md). Generated traces do not produce it, because their hot prescriptions do not expire. No correct
history was reported as a violation, there or in 15,000 random 40-request histories with expiry, deletion and reused ids.

## Many short outages

A soak left one standing order with 107 unknown outcomes undecided. Its history was not kept. A first reproduction, with one
prescription, did not fail. With the soak's own mix (600 requests/s over 2,000 prescriptions, half of the requests unknown for 8 s in
every 30), a prescription with 100 unknown outcomes failed in the same way: a count that is off by one, with no request left to explain it.

The guess was that the guided search covers a wrong choice with a request left over from an earlier outage, and fails too far from the
choice to backtrack. `TimelyStrategy` runs when the guided search and the disproofs have not decided:

- It tries every order, but executes an unknown request only within 2 s of its timeout. A real one has a deadline.
- It merges nodes that differ only in claims that no later request names.
- Of the approvals that nothing else names, it tries one.

With it, that history and five more of 180,000 requests are proven; the three rules were not measured separately. They only restrict
where a proof is sought, so the checker accepts nothing new: a proof is still a complete execution, and a disproof still comes only from the
bounds or the unrestricted search. A matching formulation, which would defer the choice of claims, was not needed.

## Where the model is more permissive than the service

The possible times of registration and of the latest fill are kept as independent ranges, and near the claim limit both
answers are allowed. Both apply only to prescriptions that have unknown outcomes.
