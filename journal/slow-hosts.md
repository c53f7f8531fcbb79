# Slow hosts in a busy copyset

All runs had one-core machines in 40 domains, and 10 million prescriptions unless noted. Each figure is one trial. Only trials of one run share their machines.

## The problem

The [previous trial of the main job](rounds-with-learners.md#fourth-run) failed 5% of its requests, nearly all in one copyset. I first blamed transfers. The metrics of that copyset's hosts showed three other causes.

| observation | cause |
|---|---|
| Before any fault, a saturated member refused 122 requests a second. Clients gave up on them while two other members were 40% idle. | Those refused the repeats too. One tick with a backlog of 60 ms counted as saturation for 2 s, and a half-idle host needs that long for one bundle. |
| After the loss of a host, the copyset sent up to 5,800 probe requests a second, of about 16 KB each. That was over half of its traffic. | Each of 19 proposers probed for each of 22 objects at the full rate. |
| The two slowest members verified 1,300 and 2,000 signatures a second, where 600 is normal. | A demanded vote verified a batch that the member had already authenticated. So a probe made a slow member slower. |
| One host entered purgatory 31 s before the load started. | It was still importing 2.2 GB of initial states, and owed its first checkpoint reports. |

My first fix for the last one waited five minutes for a first report. An independent check showed that one member could then stop its object for 42 s, because ordering ends at 256 checkpoints that are not final.
The wait now also ends at 32 of them.

## Options for the repeats

The simulator's `OverloadTest.goodputHoldsAndShedRequestsEndQuickly`, four cases with each of two seeds:

| a backlog counts as saturation | failed cases |
|---|---|
| At any tick, as before | None |
| At 40% of the recent ticks | 4, with a p99 of 1,014 to 1,216 ms |
| At 30% | 1 of the first seed's, with too many slow receipts |
| At half of fewer ticks | 3 |
| **At any tick, but for repeats only if the host executes for half of the time** | None |

Smoothing delayed the reaction to a real overload, because the same signal also shrinks the credits.

## First run

**Question.** Does a busy copyset still fail requests if its fast members accept the repeats, and if probes are bounded for each host? Which of eager compilation and huge pages cost the time?
Machines that differ threefold in speed, and pauses by other tenants, exist only on separate machines.

There were 400 hosts, with 4% steal. The build had the second option above, the shared rate of probes and the cheap demanded vote. No trial read the data back.

| trial | failed requests | other figures |
|---|---|---|
| `flood` | 9,806 of 740,382 | 8,000 of them in the first 5 s, and 7,100 in two copysets with three hostile members. No sanction. |
| `silent` | 104,010 of 740,832 | Last replacement after 20.1 s. No sanction. |
| `loss-and-lie` at 28,000 requests/s | None of 1.5 million | Median 314 ms |
| The same with e0b1efa3 | 326 | Median 383 ms. Its ahead-of-time cache had been moved, and it compiled more, so this overstates the gain. |

The three changes were not measured apart on machines.

The first two trials gave each host opposite JVM options. These are the ratios of each replica host's CPU time before the attack, with and without an option:

| option | process | event loop | execution | optimizing compiler | collector |
|---|---|---|---|---|---|
| `-XX:+AOTCompileEagerly` | 0.94 | 1.02 | 1.01 | 0.65 | 1.00 |
| `-XX:+UseTransparentHugePages` | 0.98 | 0.93 | 0.93 | 0.98 | 1.37 |

In the flood's first 5 s, hosts with eager compilation were 18% idle, and the others 8%. So huge pages were wrongly suspected, and stay. Eager compilation is back, except where it
[costs a restart its deadline](copy-cost.md): on one core, in a host that has run before. Such a host still pays more for its first flood.

Under `silent`, the two hottest copysets had 43% of the failures, although their groups kept a quorum. Their proposers sent 20 to 120 MB/s of proofs, and collection took 8 to 13% of their cores.

## Second run

A cluster of 960 hosts was not available, so that size has still not run.

**Question.** On 400 hosts: does the main job fail no request with 100 million prescriptions? What do 28 copies, which need no proofs, gain under `silent`, and cost without it?
Does the change feed keep up with the reference deployment, and how long do operator commands take there?

The build was 8f1c79c9, with 4 to 5% steal. Only the last three trials read the data back, and no trial had a violation.

| trial | failed requests | other figures |
|---|---|---|
| No fault, 140 s, with a consumer and operator commands | None of 2.8 million | Median 252 ms, p99 424 ms; replica hosts 37% busy |
| `loss-and-lie`, 100 million | None of 1.1 million | Loss 3.95 s, lie 0.23 s; median 283 ms before the faults |
| `silent`, 28 copies | 22,442 of 739,862 | None after 17.1 s. Median 318 ms before it, and 670 during it. |
| `silent`, 20 copies | 133,682 of 739,399 | Until the end. Median 271 and 1,856 ms. |
| Ramp to 64,000 requests/s in 95 s | 47,917 of 2.9 million | The first at 56,000. The p99 was near 500 ms up to 40,000. |
| `withhold-replies` | 82,288 of 739,758 | Last replacement after 53.6 s; one correct host lost three replicas |
| `recovery` | None of 1.1 million | I left the load at 90 s, so it had just ended when six domains lied. That trial says nothing about mass replacement under load. |
| `loss-and-lie`, 8 copies | 2,218 of 1.1 million | All after the lie; replica hosts 68% busy before the faults |

**Twenty-eight copies failed a sixth as many requests under `silent`,** and the median replica host was no busier. Part of that is placement: 30 objects had three hostile members, against 86.
The default stays at 20, because 28 copies need 40% more disk, let a domain read 70% of the objects, and have not run with 100 million prescriptions or above 20,000 requests/s.

## Final trials

**Question.** Do the main job and the attacks meet their targets at the round's last product change? The machines were those of the second run.

The build was 094eea34. No trial had a violation, and all but the two without faults read every write back. [Performance](../docs/performance.md#400-machines) has the main figures. In order:

| trial | failed requests | other figures |
|---|---|---|
| `loss-and-lie`, 100 million | 2 of 1,099,444 | Both of one object, 15 to 20 s after the loss. Most copysets then had hosts that were never idle. |
| No fault, with a consumer | None of 2.2 million | 23 changes lagged by over 2 s. The median was 284 ms with the consumer and 261 without, but the balancer probably moved copies in those seconds, as it had in the second run. |
| `flood` | 14,090 | The liar in 0.07 s. One correct host lost 22 replicas, and 19 objects then had a fourth hostile member. |
| `pauses` | 15 of 1.2 million | |
| `flood` | 23,356 | The liar in 0.10 s. The same host lost three replicas. |
| `silent` | 165,323 | |
| `flood` | 12,853 | The liar in 0.19 s. No sanction. |
| `mixed` | 359,538 | Six domains excluded |
| `loss-and-lie` at 40,000 requests/s | 24,248 of 2.2 million | Loss 4.02 s, lie 0.60 s |
| `loss-and-lie`, 10 million | None of 1,100,162 | **The main job runs at this commit.** |
| `recovery`, with load throughout | 969 of 1.5 million | All in objects with two lying members |
| No fault, with a consumer in two later periods | None of 3.6 million | No change over 2 s; median 248 ms with the consumer and 251 without |

I added the last three after I had seen the first two results. The trial with 10 million does not replace the one with 100 million, which missed by two requests.
In the three floods, 195 to 276 replicas of the flooding domains were also displaced, the last of them 48 to 54 s after the flood's start.

## Open

- Under `mixed`, the log ran 3.4 rounds a second, and validators were 72% busy. I did not profile it.
- The hottest copysets saturate while they need proofs. A lagging correct holder then counts as slow, which adds endorsers and load.
- Members are about 20 points busier than the learners of their copyset, because only they propose.

## Not built

| option | reason |
|---|---|
| Ordering without q members' votes | It would let a group order as fast as its 15 fastest copies. But those votes are what slows a proposer to the members' pace, and probes demand them. |
| Limiting the round interval to twice its recent minimum | Much of a validator's work under attack is not per round, so the interval rises far more than the load. But rounds under `flood` were already a third longer than the interval. |
| Slower transfers | Saturated sources were already limited to 1 MB/s. |
