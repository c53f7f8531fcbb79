# What a round costs, and how many a request waits

## Problem

On 400 one-core machines a request took 366 ms: six rounds of 60 ms, where the design expected 3.5 of 20. Validators sent 8 to
10 MB/s, so bytes looked like the cause. They were not. The metrics of that run showed 13 of 40 correct domains demoted, and a
validator that spent 57 ms a second in young collections.

## Method

*The cluster* is 40 domains of 5 hosts, with 300 objects and 20,000 requests/s. Each first standby is alone on a one-core
machine, and the other four hosts share a four-core one. In the later runs, 26 to 37 validators were on the one-core machines.
Figures are medians over validators, in phases of 10 s. Settings were compared by alternating them within a run.

The cluster was shared and noisy: equal phases differ by 30 ms and more. Other parts of the system changed between runs, and a
validator's cost falls for two minutes after its start, from 45 to 27 ms of CPU a round. So compare only within a row.

## Result

| | first run, with compact blocks only | the last five phases of two late runs |
|---|---|---|
| Interval | Adaptive, about 85 ms | Fixed, 45 or 50 ms |
| Round | 85 ms | 48 to 56 ms |
| From a block's creation to its commit | 258 ms | 123 to 160 ms |
| Request, median / p99 | 442 / 908 ms | 245 to 306 / 367 to 582 ms |
| Seconds of load before the measurement | 30 to 70 | 75 to 150 |

Part of that difference is warm-up. One run with the adaptive interval had rounds of 57 to 67 ms, and medians of 310 to 410 ms.
**The target of 100 / 200 ms is missed by more than a factor of two.**

## Changes that were kept

| change | measure | before | after |
|---|---|---|---|
| Blocks travel without parent ids | Bytes of ids in each copy of a block, by count | 1,280 | 32 |
| Votes in columns | Bytes a vote, by count | 47 | Under 38 |
| Those columns, and tallying object by object | `CommitBenchmark.applyCommit`, three runs on a busy machine | 1.50 to 1.79 ms | 0.87 to 1.23 ms |
| A height is two objects, not seven | The same, two runs | 0.87 to 1.23 ms | 0.84 and 0.92 ms |
| The feed's backlog in reused arrays | Not measured by itself | | |
| Committed blocks in reused arrays | `CollectorBenchmark standby` on four one-core machines: median young pause, G1 | 24 to 29 ms | 8.5 to 9.2 ms |
| | The same with the serial collector | 25 to 32 ms | 6.1 to 8.4 ms |
| Votes leave once a round, before a forecast block | Submissions a round from 7 hosts at 50 ms rounds, by count | Up to 35 | 7 |
| | Latency on the cluster, against one every 8 ms | No measurable difference | |
| The round timeout is an interval, not half of one | Commits that are five rounds late, at a 45 ms interval (timeouts of 22 and 50 ms, two phases each) | 23 and 31% | 3 and 4% |
| | Median latency | 379 and 407 ms | 296 and 267 ms |
| The loop's target load is 60%, not 50% | Not measured by itself. At 50% validators asked for 50 to 60 ms, and a fixed 45 ms was stable. | | |
| Penalties decay by halving, and one pause counts once | Anchors on the cluster | 27 | **27** |

**Late commits.** A block that reaches some validators before their timeout and others after it leaves its slot undecided. That
delays its round by three rounds, and the next two by two and one. Any of 27 anchors can cause it, so pauses matter more than
mean CPU time. Under attack, the p99 of a block's commit in the module's harness is now up to 23 ms higher; the timeout's share of that was not isolated.

**Pauses.** They followed the promoted bytes, at about 7 ms a megabyte. With huge pages, touching the heap in advance took them from
23 to 33 ms to 7 to 9 ms, so the first use of a page is expensive on these virtual machines.

**Compact blocks.** An earlier entry rejected them because twins need a second form. They need only a fallback: a block that
cannot be restored is fetched whole. The cost is a second round trip for a twin, and more requests when blocks are withheld.
Once requests were limited to 20 a second for each holder, two attack tests failed. Four fixes were needed:

- A validator that always got the same version of an equivocator's blocks never learnt of the twins, and went on referencing them.
  Whoever fetches a twin now sends its own one back.
- The only holder of a withheld block was asked by everyone in every round. It now references that domain in one round of five.
- A request that the limit refused was not repeated for 100 ms.
- Nor was a sender asked again while its last block waited for a twin.

## Tried without gain

| option | result |
|---|---|
| LZ4 on the blocks sent to followers (`2e7bb5a`) | Output fell from 6.5 to 5.1 MB/s. CPU a round was 26.7 and 28.9 ms with it, and 27.0 and 28.8 ms without. A benchmark had promised a third of the size; real rounds kept about two thirds. |
| A late validator shortens its next interval (`368fd35`) | Rounds of 53.7 to 55.5 ms with it, and 54.6 to 56.1 ms without; the same latency, and still 27 anchors |
| An interval of 25 to 35 ms | Warm rounds stay at 49 to 54 ms, as they wait for the anchors |
| Proposing two thirds of a round before the submission, not one third | No measurable difference |
| Withholding the vote for a slot that has f + 1 non-votes | 57 late commits against 61, in a simulation with pauses. Most validators decide before they hear another. |
| Demoting only domains that fail twice as often as the median | 31 anchors against 27 in that simulation, and more late commits; no difference with the longer timeout |
| A young generation of 12 MiB, with huge pages | Collections took 110 to 130 ms a second on the cluster, against 40 to 70 in other runs |
| Huge pages without touching them in advance | Young pauses of 20 to 25 ms against 9 to 10 |

Between two machines, a message cost about 35 µs of CPU and a byte about 5 ns. That, and the LZ4 result, are why followers do
not relay the log to each other: it would save about as many bytes, and a round would depend on one follower's pauses.

## Considered and not built

- **Signing before the followers have stored a block.** A successor would have to skip the rounds that were reserved, and with
  exactly Q live domains the log needs those very rounds.
- **Followers as gateways,** each exchanging and verifying the blocks of half the domains. It is the only idea left that removes most of a
  validator's 78 messages. It adds two hops to a round and a second failover. The estimate is rounds of 38 ms instead of 48.
- **Shorter digests in votes.** A hostile proposer chooses both batches, so they must resist collisions.
- **Committing after one round of votes.** With f = 13 of 40 it needs all 40 domains.

## One request now

Means from the last two phases of the best run, at rounds of 48 ms. The proposer and the validators measured them.

| step | ms |
|---|---|
| Client, and the wait for the object's next batch (the median's remainder) | 20 to 50 |
| From the proposal to q votes in blocks, the extra round of demoted domains, and the feed | 75 |
| From a block to its commit: two rounds, and 28 ms for the third round's blocks and the state machine | 125 |
| Execution | 8 |
| Headers and receipt | 12 |

Waiting for all votes added 15 to 25 ms to the second row while it was on.

## Open

- **At least 13 correct domains were demoted in every run.** The set changes, and most of its blocks commit exactly one round later.
  With 13 demoted, 41% of groups of 7 need such a vote. Three guesses at the cause (the renewed penalty, repeated doubling and the late
  phase) each changed nothing on the cluster, and the cause is not located. These runs kept at least Q anchors.
- Applying a commit takes about 7 ms on these machines and 1 ms in JMH. The profile is flat, and cache misses are the guess.
- With a round above 40 ms, Linux's delayed acknowledgements probably need packets of their own. That was not confirmed.
