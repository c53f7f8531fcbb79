# Review of probes, placement and checkpoint reports

A model that wrote none of this code read it, and tried with executable attacks to stall a replacement, steer placement and get a correct host sanctioned.
Each attack is a [behavior](../docs/attacks.md#behaviors). The options are those of `bin/cordon-simulator attack`, whose default is 13 domains and groups of 7.

## Attacks that succeeded

| attack | result | cause | now |
|---|---|---|---|
| `outrun-members`, `--domains 16 --hostile-members 5` | At 9b14bde both correct hosts were in purgatory after 6 s and resigned after 8 s, and the vacancy never filled | The captors ordered 6 MiB/s and served only the witnesses that they needed for a majority. Those could not hand over that rate, and complained. | Fixed by 1643449 |
| The same, `--domains 10 --replicas 4 --hostile-members 3` | At cbb2149 the same after 21 and 23 s | The throttle was a constant, but a small cluster has fewer served witnesses | Fixed by 9e1923c |
| `withhold-replies` | At 998f89e 5% of requests failed without end, and 28% with `select-witnesses` | The proposer counted the wait of a stalled batch as load, and refused | Fixed |
| `withhold-replies`, `--duration-ms 90000` | Requests failed again after 56 s | Displaced members returned after 30 s, with drained buckets | Fixed by 9e1923c |
| `fill-probes` | 1 to 7% failed without end | A colluder took the probe's slots, and each header went to one asker | Fixed by 9e1923c |
| Any displacement of two members | Both returned within 200 ms, not one at a time | A loaded candidate freed the transfer slot before it had joined | Fixed by e35dd38 |
| A random seed without an adversary | One client refused every request for ever | With all hosts suspected, four draws over four domains always ended at the same dead one | Fixed by c3f86b8 |
| `delay-answers`, `--hostile-members 3,4,4 --duration-ms 130000` | At 1ad5fc5 7 of 3,968 fail, the last after 89 s | A tolerated pause and the allowances add up to more than 5 s | **Open.** The long-term bucket ends each series. |
| `feign-gap`, the same options | 77% failed without end at 8d9c95d, 28% at 5867728, and at 1ad5fc5 237 of 4,017, the last after 102 s | The same, and a gap's extension. Charging the extension would let captors frame a starved member. | **Open** |

Both open attacks need more than n - q hostile members, and affect only that object. They break the target that no request fails after 15 s.

## Attacks that failed

- `hold-vacancy`: a wrong report is evidence through its block, so the disputing domain is excluded, and no dispute delays a join.
- `starve-members` and `starve-and-probe` in captured groups: witnesses supply the correct members.
- `false-accuse` and `starve-and-probe` while correct hosts pause or restart every 5 s, and `false-accuse` with an old checkpoint pinned by `stall`.
- `rotate-hosts` with nine hosts a domain failed requests only in its first 4 s.
- `steer-placement` removed no correct member of a leading domain.
- A flood did not stop the witnesses' clocks: `flood+withhold-replies` with `--cpu-slowdown 4` still ended in displacements.

## Found by reading, and not run

- The first rule for gaps excused a member for as long as its witness fetched, and a hostile domain could exhaust its own budget for that. The attack
  that was written for it was displaced after 11 s. The rule was replaced (8d9c95d) before a better one was tried.
- A hostile domain could hold a group's one slot for moves by having its candidate cancelled every few seconds, with host reports or free drains. That would
  delay the return of a correct domain, not a replacement. Since e35dd38 a stalled move delays no other.

## What was misleading

A behavior that is tuned to a tolerance passes trivially once the tolerance changes, because it is then displaced at once. `delay-answers` and
`feign-gap` passed in that way after the buckets changed, and failed again when retuned. After any change to probes, compare `ProbeTolerance` with
the new rules, and check that these runs have no early `view_change`.

The simulator charges nothing for execution, so it cannot show whether `large-batches` makes correct members late.

## Final runs

All at f8956b5. The matrix used `--domains 40 --duration-ms 20000` and one seed, so it is too short to show the two open attacks.

| run | result |
|---|---|
| Groups of 7, `--hostile-members 2,4`, all 28 behaviors | 27 passed |
| Groups of 20, `--hostile-members 6,13`, without the three costly behaviors | 24 of 25 passed |
| Seeds 1 to 5,500 | 5,487 passed |

No run of the matrix sanctioned a correct host. Both failures are `withhold-replies` with a counter at 0, because it ignores the witnesses of object 1.
With the two objects exchanged it delays its answers instead, and passed. Besides it, `silent`, `stall`, `delay-answers` and `feign-gap` failed 1 to 78 requests, all within 15 s.

| failed seeds | cause | now |
|---|---|---|
| 1748, 2779, 3498, 4888, 5453 | The checker required readiness of a group that had no capacity for a quorum | The checker is corrected |
| 2420 | The checker required a stored batch for the queued vote of a removed replica | The checker is corrected |
| 1031, 3924, 4952 | A member that lacked settled heights voted on a witness's demand (traced in 1031) | Fixed by 9507f34 |
| 2337, 3577, 3993 | The same above the settled height (traced in 2337). Without that vote, captors could frame a member that they starve. | [Fixed](seeds-and-matrix.md#failed-seeds) |
| 4278 | `rotate-hosts` with `starve-and-probe` blocked a group of 3 for over 30 s, through 19 views and with no displacement by complaints. Probably the seed's short `purgatory_ms` refills free drains as fast as they are used; that was not confirmed. | [Fixed](seeds-and-matrix.md#failed-seeds) |

Only the failed seeds were run again after those changes.

On real processes, the fault file refused the eleven new behaviors until 86b73db, because it had its own list of names. At that commit `bin/attack-matrix`
passed for all eleven with its defaults (10 domains, 3 hostile, groups of 7, 20 s), and no request failed. `wrong-reply`, `withhold-replies`, `forge-receipt`,
`steer-placement` and `flood` passed at de4eca2. The other twelve behaviors, 40 domains and groups of 20 were not run on real processes.
