# Shards

## Problem

At c2dc3db7 (0.5.0) every fault created work for each of 300 objects, on hosts without slack. These are single trials on
400 one-core hosts in 40 domains, with groups of 7, 10 million prescriptions and 20,000 requests/s. Percentages are of
the requests sent from the fault on.

| | 20 copies (default) | 28 copies | 28 copies, no optional repair and no proofs | the same with 20 objects |
|---|---|---|---|---|
| Ten domains killed | 11%, still 9% after 40 s (four sites) | 17% and rising (four sites); 18% (one site) | 2.9%, over in 20 s | 0.7%, over in 15 s |
| `silent` from 13 domains | 41% | 7.0% | | 1.9% |
| `mixed` from 13 domains | 67% | 60% | | 11% |
| Rounds a second before, and under `mixed` | 20; 3.3 | 18; 3.4 | | 32; 11 |
| Median latency without faults, ms | 320 to 380; 580 over four sites | 400 to 530; 620 over four sites | 460 | 250 to 320 |
| Ramp: failures start at | 46,000/s | 34,000/s | | 24,000/s |
| Ramp: receipts a second beyond that | About 51,000 | 35,000, then 16,000 | | About 34,000 |
| Ramp: correct hosts in purgatory | 0 | 41 | | 1 |

More copies looked like the cure, and made the loss of a site worse. Fewer units helped with every fault, and halved
the capacity. The state machine took 5 ms a commit with 300 objects and 1.5 ms with 20. After the loss of ten domains
the median replica host went from 33 to 168 connections, and from 44% to 76% busy.

The main job, with a lost domain and a liar, failed none of 1,100,435 requests, at a median of 380 ms. After the exclusion
the log fell from 23 to 13 rounds a second, and the median rose to 677 ms.

## The state of a shard

| option | for | against |
|---|---|---|
| One trie whose key hashes start with the object's index | No change to the trie or the page store | An object has no root of its own, so backups, exports and write digests become per shard. Grouping stored objects truncates every key hash. |
| One trie and page store for each object | No change to the format | A file, a sync and a version for each object, which is the cost that shards remove |
| **A directory above the objects' unchanged tries, in one page store** | State files, change chains, cursors and indexes stay per object, and no split affects them | The trie needs a second kind of node. A batch writes a change head for each object that it names. |

The first two were rejected on paper. A cluster without listed shards has no directory, so an upgrade converts nothing.

## The split

The first plan was a checkpoint that reports two roots. It needs a second root in reports, disputes and evidence, and
a liar about only the child's root would need a new kind of proof.

**The child starts from the parent's root instead, and every entry drops the objects that it does not list.** Reports,
disputes and evidence are unchanged, and the drop is part of an ordinary height.

| question | options | choice |
|---|---|---|
| Does the parent continue before the checkpoint is certified? | If it does, a later checkpoint can settle while that one never gets q reports, as after a view change. The moved objects then have no copy. | It pauses. Until the certificate nothing has changed, so a timeout simply resumes it. |
| Which checkpoint? | A settled one needs every member's report, so one hostile member could prevent all splits by reporting just late. | A certified one with f + 2 copies, which the log then settles. A correct domain has reported its root. |
| Does the child start with members? | It would save no round trip, because its learners must join before any batch has f + 2 voters. Its members would have signed no starting root, so a lie before their first report could not be proven. | It starts with candidates, which join as after a restore. |
| Who keeps the state until then? | Making the child durable before the split needs copies that belong to no shard. | The parent settles nothing, which keeps that checkpoint listed and every retired copy stored. |
| How many shards? | Quotas for one shard an object would let hostile domains send the largest blocks to every cluster. | Four times the initial number, and at least 64 |

## Questions for 400 machines

One machine hid every failure above, because its hosts share cores and have no round trips.

1. Do shards, repair by need and bounded proofs remove the failures after the loss of a site?
2. Which of 10, 20 and 40 shards, and of 20, 24 and 28 copies, is best without faults, at the peak and under attack?
3. Why does the log slow down after an exclusion?

All trials below ran on one set of 400 machines, at 20,000 requests/s unless stated. Each figure is one trial.

## The first trials

At e0c3163c, with 10 million prescriptions, 20 shards and 28 copies, and without substitution or the cheaper copy:

| trial | result |
|---|---|
| Lost domain and liar | None of 1,300,504 failed, at a median of 258 ms. The median was back within 5 s of the exclusion. |
| One site of four lost | None of 800,320 failed. With 20 copies 2 did, and the hosts were 80% busy. |
| The site returns after 40 s, with its disks; without | 123 of 2.4 million failed; 364. In neither were all copies back within 80 s. |
| `mixed` for 35 s | 6.6% failed |

Question 3 stays unanswered: the slowdown is gone with shards. The guess that each epoch restarts the validators' warm-up
was wrong; the code does no such thing.

## Shards and copies

At 2aa46b9e, with 10 million prescriptions and one site. `mixed` lasts 35 s. The ramp rises by 1,000 requests/s each second,
and is counted from 35,000.

| shards | copies | steady median, ms | failed under `mixed` | ramp: first failures | most receipts a second |
|---|---|---|---|---|---|
| 10 | 28 | 252 | 2.4% | 37,000 or less | 47,000 |
| **20** | **28** | 267 | **0.48%** | 42,000 | 57,000 |
| 40 | 28 | 266 | 1.1% | 37,000 or less, with a slow domain in purgatory | 61,000 |
| 20 | 24 | 251 | 4.0% | 57,000 | 60,000 |
| 20 | 20 | 250 | 25% | 57,000 | 67,000 |

**The defaults are 20 shards and 28 copies.** Only 2f + 2 copies survive the attack, and they cost 15% of the peak. Ten
shards leave too few hosts for a hot one. Forty are no better than 20 by more than the noise: a repeat of the bold row
with one change failed 1.0%.

## Wrong guesses about `mixed`

Each is one trial with 20 shards and 28 copies. Most failures are in the first 10 s.

| guess | failed, against the trial before | why not |
|---|---|---|
| Validators are paced too cautiously: aim at 88% busy in place of 70% | 3.6% against 0.86% | The steady median rose from 263 to 285 ms, and a correct host entered purgatory. |
| Smaller bundles shorten the wait: one each round, and 600 requests/s for each proposer | 2.4% against 0.86% | The median stayed at 257 ms. |
| The attackers' saved bursts, 2.9 s of a core, saturate the hosts: charge them fourfold under load (40be32fa) | 1.0% against 0.48% | The median replica host was 83% busy in the first 5 s, against 94%, but the log still fell to 7 rounds a second. The rule stays, because it replaces a second rate. It has no measured gain. |

## Where the time goes

The main job at 40be32fa, with 100 million prescriptions: none of 2,000,690 requests failed, and every write read back.
The shares are percent of a core: computing, sending, on disk, and idle. The [limits and the
measurements](time-breakdown.md#how-the-limits-were-counted) are counted as before.

| phase | limit | half | 90% | last | shares up to the 90% | waiting for | why the last were last |
|---|---|---|---|---|---|---|---|
| Start of 400 hosts | About 14 s: 3 GB at the earlier 226 MB/s, and the JVM | 33 s | 51 s | 109 s | 88, 2, 0, 5 | Nothing: they hash and write their states | Slower machines, never idle |
| A request, before the faults | 45 ms | 226 ms | | Slowest 1%: 797 ms | Validators 34, 17, 2, 37. Replica hosts 38, 8, 6, 41. | **Order: 134 ms.** Execution: 27 ms. Signatures: 22 ms. Client and bundle: about 50 ms. | More work: four hosts, 12 to 27% idle, each signed over 64% of the slowest 1%, and 6% of all. |
| A request, during the faults | 45 ms | 232 ms | | Slowest 1%: 836 ms | Validators 33, 16, 1, 40. Replica hosts 31, 8, 6, 49. | Order: 141 ms. Execution: 26 ms. Signatures: 19 ms. | A fault: 30% were sent in the two seconds of the lie. |
| A lost domain: 5 members substituted | 0.6 s: half a second of silence and a commit | 1.15 s | 1.15 s | 1.15 s | As in the row above | The silence, and the commit | No tail: one commit |
| A liar: 4 members replaced | 0.08 s | | | 0.59 s | Too short to sample | The corroborations' commit | Not examined |
| Read-back: 12 load machines | 47.1 s | 47.4 s | 49.1 s | 49.1 s | Validators 33, 17, 2, 39. Replica hosts 23, 8, 4, 59. | The offered rate | The tail is under 2 s. |

The machines mostly wait for rounds of 31 ms, three times their limit. A validator spends as much on the network and other
processes as on computing, for 1,200 messages a second each way. The state machine is 5% of its core.

## Splits under load

At 40be32fa, over four sites with 10 million prescriptions, three splits failed none of 1,299,696 requests, and every write
read back. Each child had a quorum 1.0 s after its split. The p99 of five seconds rose from 0.65 s to at most 3.0 s.

## What remains

- **Latency** is five times its limit. Fewer messages in a round would shorten it; faster pacing did not.
- **`mixed`** fails 1.16% at 100 million prescriptions, and **`silent`** 0.13%. Untried: pacing by the work of a round alone.
- **A new cluster sanctions correct hosts that are still loading.** With 3 GB on a host, 17, 2, 0 and 6 entered purgatory in four
  starts, for complaints about 45 to 60 s after the launch. Loading takes longer than the grace period.
- **Under `mixed`, one or two correct hosts missed the audit** in five of eleven trials, which the test kit reports as a crash. The one
  that was examined was running, and following the log. Its new handshakes probably waited behind the flood.
- Domains with a slow validator have their members substituted again and again: 39 times in the main job, with no failed request.

## Seeds

| commit | passed | failures |
|---|---|---|
| 8eeaaa39, from seed 102,001 | 3,497 of 3,500 | Two were [a mistake of a checker](simulating-splits.md#mistakes-of-the-tests). In 102,829 a validator on a slow link did not catch up. |
| 6282661c, from seed 106,001 | 3,998 of 4,000 | In 107,640 all clocks started three years early, and the confirmed jump passed a prescription's retention. The sequential replay agrees, so the read-back's expectation is wrong; it is unchanged. In 109,727 a restarted member voted for a durable batch before it had caught up, for an unknown reason. |

The causes were found later. [102,829](bugs/catch-up-on-slow-link.md#the-limits-ended-when-the-link-was-saturated) and
[109,727](bugs/vote-before-reopening.md) are fixed in the product. For 107,640 the read-back now computes each prescription's deletion time from
its receipt. It requires `FOUND` before that time, as before, and `NOT_FOUND` from then on. `StartupClockStepTest` has both cases.

## Figures of 0.4.0

These are the last trials without shards, with 10 million prescriptions and attacks of 27 s. Shares are of the whole trial.

| fault | commit | failed requests | median before and during it, ms | correct hosts sanctioned |
|---|---|---|---|---|
| `flood` from 12 domains and a liar, the worst of three | 094eea34 | 23,356 of 740,025 | 300; 1,016 | 1 |
| `silent` | 094eea34 | 165,323 of 739,549 | 297; 2,589 | None |
| `withhold-replies` | 8f1c79c9 | 82,288 of 739,758 | 267; 948 | 1 |
| `mixed` | 094eea34 | 359,538 of 739,188 | 282; timed out | None |
| `recovery` | 094eea34 | 969 of 1,500,194 | 358; 403 | None |
| `pauses` | 094eea34 | 15 of 1,200,263 | 351; 403 | None |
| `loss-and-lie`, with 100 million | 094eea34 | 2 of 1.1 million | 328 | None |

`false-accuse` and `valid-flood` [last ran](disputes-at-scale.md#all-trials-of-92e2b5cb) without learners.
