# What limits a round

## Problem

On 400 one-core machines a request took 300 ms, at rounds of 70 ms. Every attack lengthened rounds to 120 to 200 ms, although the
median validator's machine stayed about 65% busy.

The recorded metrics fit a simple model: a round costs a validator's machine about 27 ms, and about 22% of the core is used whatever the
interval is (timers, sweeps, snapshots, compilers). Pacing keeps the sum constant. So an attack that adds 20 points of the second kind, as
`false-accuse` did, halves the rate of rounds. Floods also double the first kind, with full blocks and a proposal of each hostile member.

## Method

*The cluster* had 40 domains, each with three standbys on one-core machines and all its replicas on one two-core machine: 300
objects, 12,000 requests/s, no attack. It ran 664c151 with the saturation signal, the handover described below and a diagnostic patch that changed the
mode every 8 s. Each mode ran twice in one trial; both values are given. A second trial, with fixed intervals of 42 and 55 ms, traced every round. The
machines differ in speed by a factor of two, and equal phases by 60 ms and more.

## Relays

The prototypes had no defence against hostile relays, and were not committed. A relay forwarded when it had its authors' blocks, or after 25 ms.

| dissemination, fixed interval | validator's messages/s | rounds/s | anchors | block to commit, ms | median request, ms |
|---|---|---|---|---|---|
| Direct, 55 ms | 1,500; 1,560 | 17; 18 | 25; 28 | 159; 149 | 310; 289 |
| Direct, 45 ms (one phase) | 1,750 | 20 | 25 | 146 | 287 |
| Direct, 35 ms | 1,740; 2,160 | 20; 25 | 27; 17 | 152; 138 | 303; 267 |
| One rotating relay, 45 ms | 310; 330 | 14; 14 | 17; 17 | 293; 288 | 640; 506 |
| Four rotating relays, 45 ms (one phase) | 435 | 20 | 19 | 179 | 296 |
| The same, 32 ms (one phase) | 470 | 23 | 14 | 163 | 247 |
| Grid of 8 by 5, 45 ms | 700; 670 | 19; 20 | 32; 31 | 150; 137 | 318; 260 |
| The same, 32 ms | 810; 830 | 21; 23 | 20; 17 | 180; 168 | 342; 346 |
| Followers send, 40 ms | 1,020; 1,130 | 20; 23 | 18; 16 | 198; 155 | 399; 255 |

Four relays or a grid free 10 to 15 points of the core, but no form shortened requests by more than the noise. A second hop adds a second machine's pauses to
every block. One relay cannot send 39 bundles of 100 KB within a round. **Direct exchange stays.**

## The trace

| ms | median | p90 | p99 |
|---|---|---|---|
| From a proposal to its followers' acknowledgement | 7 | 15 | 41 |
| From a proposal to Q blocks of its round | 16 | 23 | 41 |
| Applying a commit | 5 | 11 | 36 |
| A standby's young collection, about one a second | 23 | 36 | 57 |
| From a block to its commit | 130 | 168 | 297 |
| From a batch to its order entry | 209 | 282 | 434 |
| From a batch to its receipts | 229 | 314 | 494 |

So a round's messages need 16 ms, and the rest of the interval absorbs pauses. That also locates the demotions that
[validator-cost.md](validator-cost.md) left open: about four in five of the first 45 came within 300 ms of a collection of 22 ms or more on that validator.

## Changes

| change | reason | its own measurement |
|---|---|---|
| Tallies and recent heights are rows of one array, and a snapshot encodes them directly | Under `flood`, ordering took 5.4% of a standby's core and snapshots up to 5.1% | None by itself |
| A small host touches the old generation's first 512 MiB in advance | Standbys promoted 3 to 5 MB/s into new pages for three minutes | A scratch program on one core of the development machine: pauses of 7.5 and 8.3 ms without, 5.2 and 5.8 ms with |
| Archived reports stay encoded | Twelve objects each, 2,100 a second | None by itself |
| A validator that requests longer rounds counts as saturated | Pacing kept its loop from waiting, so floods had their whole share: about 11% of the core outside the JVM | None by itself |
| Commits are events of their own | The scheduler charged them to the domain whose block decided them, against an allowance of 25 ms/s | None by itself |
| An announcement fetches only its author's blocks, and one request for a whole round is outstanding | A new validator received 7.6 MB/s, lagged, and handed over to a standby that did the same | `FailoverTest`, 22 domains: at most 8 copies of a block before, and at most 3 now |
| The slowest validator extends the interval to 4/3 of the median request, and the targets are 70 and 90% | Hostile requests made the base that of the slowest correct validator, added a half, and the load that is not per round fed back | The model in `RoundIntervalTest`: 60 ms without and 304 ms with hostile requests before; now less than a factor of two |
| Votes leave a quarter of a round before the block, within 7 and 15 ms | 7 ms was the median round trip, and validators held a quarter to a third of a round's records on average | None by itself |
| Small batches are merged only after seven slow rounds | Proposers sent 55 to 100 batches a second in most phases, and 130 without that rule | None by itself |

## On 400 machines

These compare f8956b5 with 36b9fddf, which has the changes above and many others, so they show no change by itself. Each cell is one trial.

| | before | after |
|---|---|---|
| Median / p99 before the attack, in the trials of `silent` and `flood` | 305 / 477 and 308 / 490 ms | 252 / 422 and 326 / 577 ms; the second had lost four domains at its start |
| Rounds a second, in the same phases | 13.6 and 14.3 | 16.4 and 16.3 |
| A follower's young pauses, in the same phases | 15 and 20 ms/s | 10 and 12 ms/s |
| Rounds a second under `silent`; under `flood` | 7.4; 4.8 | 12.4; 5.4 |

**A flood still triples the round.** No single cost explains it. Estimated from the profiles and unit costs, a round then takes 51 ms: 14 for the commit, 15 for
bytes (350 KB of blocks against 100), 19 for messages and 3 for signatures. Another 35% of the core does not depend on rounds, and the slowest machine sets the pace.

**The limit on the extension broke the start.** All three trials convicted one to four correct domains in their first 30 s. Cold validators on slow machines requested
155 to 250 ms and got 78 to 150, and touching the heap before the start took 4 to 15 s. The heap is now touched in the background, and for two grace periods the
slowest validator gets its whole request.

The next four trials, at f93d303e, convicted nobody at their start. Before their faults they had medians of 237, 255, 260 and 286 ms at 21.6, 18.9, 17.8 and 15.5 rounds a second.
The pauses sanctioned nobody. `flood` left 5.5 rounds a second and a median of 887 ms, and `mixed` 4.2 rounds.

In the slowest of them, that of `flood`, a validator whose machine always requested 250 ms resigned, both fast successors resigned after 2 s for the lag
that they had inherited, and the role returned to it. Its backoff of 60 s kept it there while the load rose, and its domain was convicted. It also held the interval at 4/3 of the
median request for the whole trial. A successor now has 6 s to catch up, and the first backoff is 30 s. Only `SlowValidatorTest` has checked that so far.

A domain whose blocks are still committed may now lag by 8 s, not 4. With two standbys 2.5 times as slow as the others and paused for 2 s, the simulator convicted their domain in 8 of 10 seeds. It did so in 7 once
a validator's request no longer fell while it caught up, and in 1 with the longer lag.

## Tried without gain

| option | result |
|---|---|
| The validator hands over to a standby whose commits cost a fifth less (`17fcb261`) | A machine's speed persists (correlation 0.9 between trials), but the slowest validator stayed about 1.5 times as busy as the median. Each handover cost its domain 1.3 s of blocks or more, and three started a chain of further ones. |
| Transparent huge pages, on half of the standbys | Young pauses of 28 ms against 23 |

## Considered and not built

- **Sweeping the groups every 400 ms, not 100.** It would save about 2.5% of a standby's core, but delayed early spares and returns beyond what the placement tests allow.
- **Followers answer witnesses' queries.** That would free about 4% of a validator's core under `false-accuse`. But a follower is up to a round behind, and a witness would charge that to the accused.
- **Rounds in bursts of three,** with one idle gap. It gains only if a round can be shorter than half the mean interval.

## Wrong guesses

- That messages limit the rate of rounds. With a quarter of them, rounds were no shorter.
- That shorter rounds alone shorten requests. From 55 to 35 ms, demotions and late commits took back most of the gain.
