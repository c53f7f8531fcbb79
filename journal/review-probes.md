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

## Second review

Another model that wrote none of the code attacked 143f3bf and the commits up to 70579ee. It also wrote the fixes, except that of the download, and
those have had no further review. Unless a row says otherwise, a run has 13 domains, groups of 7 and one seed. `StagedAttackTest` has the attacks
that need a given ranking or schedule. None was run on real processes.

### Fixed

| attack | result | cause | fix |
|---|---|---|---|
| `repeat-heights`, one hostile member | All six correct members were displaced after 8 s, and their successors 9 s later | A witness counted a repeated height once, and a voter each time, so a voter served one height for each demand | Such a gap is invalid. A late vote must name the ordered size, which closes a variant for captured groups that was found by reading. |
| Three members withhold, one of them of a late domain | Requests failed for 60 s, and the other two got no complaint | The late domain's probe was dropped, so the group did not look blocked | Such a member always counts as delaying |
| Candidates stall a substitute | 65 s for each hostile domain; after eb303c2, 10 s that each drain or down report renewed | One candidate at a time, with a deadline each | A domain is awaited once while the vacancy lasts |
| Sources repeat a chunk | A paced download of 20 MB had not ended after 80 s, against 1.1 s | The reply was free and earned the next request | 1054831; now 1.3 s against 1.2 s |
| Headers of an obsolete view after a restart of the cluster | Requests failed for 67 s | A stalling candidate pinned the checkpoint that made them acceptable | The header's height decides |
| Blocks withheld while a correct validator pauses for 2.08 s, every 15 s | 90% of requests failed for the whole minute | Each stall gave withholding members 20 s of grace | Members get it only after a stall of 3 s |
| `false-accuse` while a correct host crashes | Its domain lost its rank; with two crashes it became late; a successor's 2 s pause put it in purgatory | Complaints preceded the down report, and filled the domain's buckets | Reports and batches have 1 s more. A refund of lateness was built too, and deleted when no run needed it. |
| 13 of 40 domains resign on two hosts each and stall, on the state machine alone | A vacancy lasted 60 s with 3 hosts a domain | A wider attempt needed a domain with two thirds of its hosts idle | See below |

| transfers that a host may have for a wider attempt | 10 hosts, 10 s transfers | 3 hosts, 3 s | cancelled in `MassReplacementTest` |
|---|---|---|---|
| 1, in a mostly idle domain | 30.0 s | 60.0 s | 226 |
| The same, and 4 from the fourth attempt | 25.1 s | 29.4 s | over 1,000 |
| 1 | 20.0 s | 36.4 s | 499 |
| **1, and 2 from the fourth attempt** | 20.0 s | 29.6 s | 884 |

### Open

| attack | result at 11e4e88 | tried |
|---|---|---|
| `delay-answers`, 130 s, two seeds | 16 and 11 of about 4,000 requests fail, the last after 89 s | A bucket of 2 s ended the failures after 10 s, but sanctioned more paused hosts. Skipping the stall delay saved about 130 ms. A free hedge after a request to a suspected proposer makes the 22 s run of `AttackTest` pass, and gains nothing measurable here. |
| `feign-gap`, the same | 133 and 192 fail, the last after 103 s | With a bucket of 2 s, 175 and 187; with half the gap allowance too, 21 and 37 |
| `silent+false-accuse --hostile-members 2,2,2 --duration-ms 18000 --interruption PAUSE --cpu-slowdown 4` | A correct host enters purgatory in 4 of 8 seeds. Earlier it was 6, and none with 4 hosts a domain. In the traced run, one pause sufficed. | A bucket of 4 s left 1 seed, but `delay-answers` then fails `AttackTest`. No new demands to a late member left 1, but delayed true complaints. No new votes alone left 3. |
| `flood-gaps`, 40 domains, three correct hosts that share all their groups with four hostile members | With six groups and 10 hosts a witness domain, all three enter purgatory after 7 s, at `--cpu-slowdown 3`. They are 94% busy, and 67% without the gaps. Three groups are not enough. | A rate for each replica, and asking the voters step by step, fixed four groups with one host a domain (purgatory after 6.5 s before). A budget for each voter would let captors exhaust it and starve a member. |

The first three conflict. A relayed request takes 1.5 s, a paused host is late for up to 3 s, and a handover adds 1 s. No size of the
bucket both holds that pause and keeps the sum below 5 s. The relayed path or the catch-up must become faster.

With f hostile domains, one correct validator that starts with its clock an hour ahead lets them switch unconfirmed time on and off: every view was renumbered 39 times in 20 s.
That is one fault more than the clock assumption allows. They cannot do it alone.

### Failed

- Blocks that were delayed by 120 or 400 ms to random validators, or shown to one: no gap between commits exceeded 200 ms, and active time kept up. These runs charged no processor time.
- `stall` with each of `large-batches`, `valid-flood`, `flood` and `steer-placement` (3 hosts a domain) and `withhold-data` (9): no failed request or missed deadline.
- `rotate-hosts` with 9 hosts a domain: the last failure was after 13 s.
- Resigning all replicas of 13 domains with a capacity of 9 where 8.6 are needed: 25 s, with 10 s transfers.
- `large-batches+false-accuse` in the six groups above: the hosts were 98% busy for 14 s, and not late.

Memory was not attacked, because the simulator's states are small.
