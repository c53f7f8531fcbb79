# Runs on separate machines

Hosts are one-core, 4 GiB virtual machines (AMD EPYC where checked; speeds differ up to 2x), with a 2 ms round trip and an MTU
of 60,000. Their network runs through tunnels that use the same core. All runs use 9,000 client keys, Zipf 0.99 and default
parameters. Each is a single trial. Runs 1 to 7 are of the first complete version, before any tuning.

| run | hosts | data | load | core-hours | result |
|---|---|---|---|---|---|
| 1 | 14 x 3 | 30 objects of 5-7, 16 MB | 1,000/s, 40 s | 2.5 with start | No failure. p50 166 ms, p99 408 ms, 23 ms of CPU a request. |
| 2 | same | same | 1,000/s, 215 s | 4.2 | Power loss: no violation, no exclusion. See below. |
| 3 | same | same | 1,000/s, 45 s | 1.1 | A domain swapped for the adversary was convicted as silent; 13 replicas replaced in 6.3 s. |
| 4 | 40 x 3 | 90 objects of 7, 104 MB | none, 110 s | 24.2 with start and preload | The load missed its start time. Idle: 0.15 core and 1.2 GiB resident on the median host. |
| 5 | 39 x 3 alive | same | 6,000/s, 90 s | 8.7 | **Collapse** at 41 s, before the planned fault. 362 P4 violations, read-back failed. |
| 6 | 40 x 3 | same | none | 4.0 | The load was launched while the hosts restarted, and gave up. |
| 7 | 40 x 3, cold JVMs | same | 1,500/s, 65 s | 7.4 | **Collapse** within 22 s, before the planned faults. The audit was not saved, so the history is unchecked. |

Runs 8 to 16 have `spare_count: 1`, and [recovery-at-scale.md](recovery-at-scale.md) discusses them. The 400-host runs have 300
objects of 7 and `checkpoint_interval_ms: 3000`, except run 10 (1,000). Core-hours are cores times the time held, idle time included.

| run | hosts | rounds | load | core-hours | result |
|---|---|---|---|---|---|
| 8 | 12 x 10 | 20 ms | 6,000/s, 130 s | 33 with start | No failure or violation. A lie was repaired in 0.9 s, a silent domain in 4.8 s. |
| 9 | 10 x 10 left | 20 ms | Ramp to 24,000/s, 45 s | 45 with the start of 285 machines | One of three load machines was read: no failure, p50 242 ms, p99 686 ms. History unchecked. |
| 10 | 40 x 10 | 30 ms | Ramp to 20,000/s; aborted at 230 s | 67 with preload | **Collapse** within 20 s of load. History unchecked. |
| 11 | same | 60 ms | 20,000/s, 260 s | 63 with a false start | No failure or violation, but six correct domains kept entering purgatory. Lies 5.6 to 9.0 s, silent domains 10.7 to 14.8 s. |
| 12 | same | 60 ms | 20,000/s, 258 s | 67 with a false start | No failure or violation. Lies 2.9 to 6.4 s, silent domains 6.5 to 8.9 s. |
| 13 | same | 80 ms | 17,500/s, 250 s | 52 | No violation. Lies 7.4 and 4.1 s, silent domains 5.6 and 4.6 s, six domains 23.2 s with 84,935 failed requests. |
| 14 | same | 80 ms | 20,000/s, 150 s | 41 | **Outage** under a flood from 12 domains: 89% of requests failed. Three liars were replaced in 8.7, 18.3 and 17.0 s. The read-back failed, so P1 is undecided. |
| 15 | same | 80 ms | Aborted at 45 s | 15 | It was to test a restart of all hosts, and gave way to run 16. |
| 16 | same | 80 ms | 20,000/s, 72 s | 26 | Commit 30b042f. **Outage** under the same flood: 1 or 2 rounds a second, and 40,487 failures among the 127,500 requests of one load machine, ramp included. A liar was replaced in 9.2 s of wall time. History unchecked. |

Runs 8 to 16 used about 410 core-hours. Later runs are in [disputes-at-scale.md](disputes-at-scale.md) and [learners.md](learners.md#runs-on-separate-machines).

## Power loss (run 2)

Power loss drops unsynced writes. It hit three single hosts, three domains (their hosts within 1.5 s) and all 42 hosts three
times. 156,860 of 210,000 requests were certified, and the whole read-back (70,383 reads) succeeded and was checked with them.

- After a loss of all hosts the first receipts came in 12 to 15 s, and the last object served after up to 30 s.
- Each such restart then convicted 7 to 34 correct replicas that were still catching up, and put their hosts in purgatory.
- A single host that is restarted after 1 s still enters purgatory: a start on one core outlasts the 4 s timeout.

## The collapse (runs 5 and 7)

Run 5 served 6,000/s for 10 s at a p50 of about 600 ms. Then one domain, whose standbys had been taking over from each other,
entered purgatory. Its replacements copied 100 MB each, sources and candidates fell behind, and they were convicted in turn:
597 records of a missed obligation. Twenty seconds later 69 of 630 replicas were members. The log had not recovered 75 s after
the load ended. The receipts that clients held had no P1 violation, but the read-back could not run. Run 7 shows that JIT
compilation in freshly started managers is enough to start the same cascade at a quarter of that rate.

Two things turn a slow host into an outage:

1. Lateness convicts without limit, also below a group's quorum, and each conviction adds load.
2. Nothing limits copies by memory. The default capacity is three times a host's share, and removed replicas keep their
   copies. Sampled hosts held 14 to 20 copies in a full 2 GB heap, and most spent 50 to 87% of the core in collections.

## Bottlenecks before the collapse (run 5)

- Managers used 0.55 to 0.7 of the core while falling behind. In run 2 the machines were 80 to 99% busy, so the tunnels
  probably take most of the rest.
- The C2 compiler used 20 to 25% of the core on replica hosts, and 10% on a validator, 40 to 55 s into the load.
- The log made about 9 rounds a second, against 50 configured.
- With three hosts a domain, every host is a standby: it receives, stores and applies the whole log (2 MB/s) besides its
  replicas. A failover moves the validator onto a host with eight replicas. With ten hosts a domain, seven are spared this.
- A median host executed 190 batches and made 100 syncs a second. No Java method dominates the profiles.

## Preload

Ids are routed by a hash, so one object's ids can be found only by a pass over all of them, or from an index. Searching a suffix
that routes each id to a chosen object costs as many hashes as the pass. `generate-preload` makes the pass once and writes the
index (1.3 bytes a prescription); a host then builds only its own objects, with the real service.

Half of the build's samples were in `TreeMap.put`. Inserting by hash prefix took the total from 16 to 11 CPU-seconds an object
(one run each, on a shared machine). All 300 roots cost 56 CPU-minutes. A one-core host built eight objects in 67 to 150 s.

## Wrong guesses

- Swapping a manager for the adversary does not test the adversary here (run 3), hence `--attack-at-ms`. In run 7 it forged
  headers, but the cluster had already collapsed, so an exclusion on separate machines is not yet shown.
- 20 s was not enough for a load machine to prepare 150,000 requests (run 4); it took up to 28 s.

## Attacks with 40 domains

Thirty machines of 8 cores were held for 49 minutes, 196 core-hours. About half of that was idle, during fixes and waits for
access. [adversary.md](adversary.md) and [simulator.md](simulator.md) have the results.

| use | runs | minutes | core-hours |
|---|---|---|---|
| Matrix on one machine each, with swapped-in adversaries (void) | 30 | 2 | 8 |
| Simulator | 6,000 seeds | 1 | 4 |
| Choice of round interval, and a trial of the other behaviors | 53 | 3 | 11 |
| Trials on five, then seven machines each; 800 seeds | 14 | 3.5 | 13 |
| Matrix and captured groups on one machine each | 99 | 6 | 22 |
| Matrix and flood runs on seven machines each; captured groups | 42 | 9.5 | 37 |
| Simulator | 10,000 seeds | 1 to 4 | 4 |

## Recovery and memory

Twenty-eight machines (29 cores) were held for 60 minutes, 29 core-hours, for eleven runs of 13 domains of two hosts with 14 objects of 100 MB. One failed on a wrong
JVM option, one had no load, and one lost its audit. Eight more runs used the shared 40-domain cluster; one had no load and one half of it.
[placement.md](placement.md), [transfer-cost.md](transfer-cost.md) and [jvm-options.md](jvm-options.md) have the results.

## Validator cost

Eight runs of 70 to 150 s of load used the shared 40-domain cluster. In at least two, most validators were on the wrong machines. None had a violation.
In the two longest the read-back failed, for a cause that was not located, so P1 is undecided for 300 and 23 objects. Two put correct domains in
purgatory: several in the run with a young generation of 12 MiB, and one in another.
Six further one-core machines, for 1 core-hour, measured packets and collectors. [validator-cost.md](validator-cost.md) has the results.

## Floods

Thirteen runs of 70 to 105 s of load used the shared 40-domain cluster, whose core-hours are not counted apart. Eleven gave results, which
[flood.md](flood.md) has; in two of those a load machine missed its start. One started too late, and one was not collected.

## The attack matrix

Machines have 8 cores. Core-hours are estimated from the time held. [adversary.md](adversary.md) has the results.

| use | machines | runs | minutes | core-hours |
|---|---|---|---|---|
| Two trials | 7 | 9 | 15, of which 5 idle | 15 |
| The matrix, captured groups, and repeats after fixes | 35 | 115 | 22 | 107 |

One run on the shared 40-domain cluster measured [the cost of an exclusion](late-members.md).

## Ordering in the log or in each group

[ordering-trade-off.md](ordering-trade-off.md) has the results. The 65 core-hours include about 7 of waiting for access after the last run.

| machines | cores | minutes | core-hours | runs |
|---|---|---|---|---|
| 42 | 48 | 45 | 39 | 4 for tuning and 11 attacks; four of these were void |
| 42 more | 46 | 28 | 24 | 3 for tuning (one void) and one attack; with the first 42, six comparisons on 80 hosts |
| 1 | 8 | 10 | 1.4 | 8 benchmarks with 7 domains |

## The development cluster

Eighty-three machines with 216 cores were held for 98 minutes, about 350 core-hours. [round-pacing.md](round-pacing.md) describes them. They ran the
40-domain trials of the sections above, and four for pacing. The last 12 minutes (43 core-hours) were wasted: two requests to release the
machines failed, and that went unnoticed. A trial of the scripts on 20 cores used 1 core-hour.

The two read-backs that failed in the validator's longest runs ended with the load process's timeout. The scripts stopped the hosts 14 s after
the load, probably before it had listed the prescriptions of 1.4 million requests.

## Default settings on 400 machines

Each run starts fresh JVMs with default parameters. [The results](../docs/performance.md) are discussed in [recovery-at-scale.md](recovery-at-scale.md).

| run | hosts | commit | load and faults | minutes | core-hours |
|---|---|---|---|---|---|
| | 400 | | Start, copy and preload | 13 | about 135, fees included |
| 17 | 400 | acd5b30 | Three pauses, three lies, three silent domains. Three hosts had not finished their preload, and began in purgatory. | 6.1 | 46 |
| 18 | 400 | acd5b30 | A flood from 12 domains, and three lies | 3.7 | 28 |
| 19 | 400 | acd5b30 | Six domains lost, seven more, then three standbys | 4.0 | 30 |
| 20 | 400 | acd5b30 | `mixed` from 13 domains | 3.2 | 25 |
| 21 | 400 | f74c10e | The pauses of run 17, then six domains lost | 2.8 | 21 |
| 22 | 400 | f74c10e | A ramp to 100,000 requests/s | 3.0 | 23 |
| 23 | 920 on 400 machines | f74c10e | **Collapse** before the load; no audit | 4.4 | 34 |
| 24 to 27 | 120 and 40 | f74c10e | Ramps. Both with groups of 7 were overloaded from the start. The result for groups of 5 was too large to collect, and the run for 20 was stopped. | 6 | 22 |

## Honest faults

About 43 core-hours, fees included. [honest-faults.md](honest-faults.md#second-round) has the results.

| use | machines | minutes | core-hours |
|---|---|---|---|
| Power loss, twice | 42 of one core and 2 of two | 8 and 6 | 16 |
| The same machines, started by mistake and not used | The same | 2 | 4 |
| Small scenarios, 14,500 simulator seeds and the two soaks | 4 of 8 cores, and one for a trial | 33 to 50 | 23 |

## Disputes outside the log

[disputes-at-scale.md](disputes-at-scale.md) has the results. The large cluster had 400 hosts, eight load machines of five cores and a coordinator of six.
Barriers replaced the guessed start times. A trial on fresh JVMs takes 3.5 minutes: 30 s to start, 25 s idle, 90 s of load and the read-back.

| use | machines | commit | minutes | core-hours |
|---|---|---|---|---|
| Two trials of the scripts | 42 | f201304 | 4 | 3 |
| State roots | 10 of 8 cores | | 2 | 2 |
| Start, copy and preload | 409 | | 8 | 58 |
| `withhold-replies` | | 6d30442 | 5.5 | 40 |
| Pauses; `flood`; `flood` without the mesh | | 98aefbe | 12 | 90 |
| Pauses without the mesh | | ff1082d | 6 | 47 |
| `flood`; `withhold-replies` | | c5b001e | 7 | 54 |
| Pauses; `flood` | | 8d678f4 | 8 | 60 |
| **No result** | | | 11 | 81 |
| `flood`; `withhold-replies`; pauses; a loss and a lie; `false-accuse`; `silent`; `valid-flood` | | f8956b5 | 27 | 199 |

Three read-backs were stopped by hand to save machine time: those of both floods at 98aefbe, and of `withhold-replies` at c5b001e. Three more reached their time limit: the pauses at ff1082d and the floods at c5b001e and 8d678f4.
P1 is undecided in those six. No receipt in any trial violated it.

Three machines were lost in the 11 minutes, each while its manager started, for a cause that is not known. Each loss blocked a barrier. The first replacement could not
build its state files, because the stored format had changed since the roots were computed, and that went unnoticed for two minutes. So all trials ran on prescriptions
stored as at 6d30442, without their ids, and on a version 1 genesis file. The last series used a patched coordinator that skips a host after 20 s of silence. It lost three more machines.  The script now has that option.

## The cost of a round

[round-cost.md](round-cost.md) has the results. Both trials read back 1,000 prescriptions, and had diagnostic patches. The second one's history was not checked.

| use | machines | minutes | core-hours |
|---|---|---|---|
| Start; relays and intervals; a trace of every round | 120 of one core, 40 of two, and 16 cores for the load and the coordinator | 11 | 39 |

## Seeds, scenarios and the attack matrix

[seeds-and-matrix.md](seeds-and-matrix.md) has the results.

| use | machines | minutes | core-hours |
|---|---|---|---|
| 3,000 seeds, the small scenarios, eight attacks on six machines, and seven on one saturated machine each | 8 of eight cores | 14 | 15 |

## Late domains

[disputes-at-scale.md](disputes-at-scale.md#after-late-domains) has the results. Each large cluster had 400 hosts, eight load machines of four cores and a coordinator of six. No machine was lost.

| use | commit | minutes | core-hours |
|---|---|---|---|
| Start and preload; `silent`, `flood`, `mixed` | 36b9fddf | 18 | 128 |
| Start and preload; `flood`, `mixed`, recoveries, pauses, 56,000 requests/s | f93d303e | 24 | 179 |
| `mixed`, `flood`, `false-accuse` | 772ab6db | 12 | 86 |
| Twelve trials, each with its read-back | 92e2b5cb | 41 | 297 |
| 30 further machines of eight cores: 10,000 seeds, the small scenarios, the attack matrix | 92e2b5cb | 19 | 78 |

## The fixes of 0.5.0

[time-breakdown.md](time-breakdown.md) and [checks-of-0.5.0.md](checks-of-0.5.0.md) have the results.

| use | machines | minutes | core-hours |
|---|---|---|---|
| The main job, `mixed` and a ramp | 409 | 18 | 154 |
| Scripts, seeds, the small scenarios and upgrades | 61 | 9 | 42 |
| The main job and a ramp, with two builds | 409 | 23 | 167 |

## Total

All runs together used about 3,500 core-hours.
