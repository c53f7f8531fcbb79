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

## Not built

| option | reason |
|---|---|
| Ordering without q members' votes | It would let a group order as fast as its 15 fastest copies. But those votes are what slows a proposer to the members' pace, and probes demand them. |
| Limiting the round interval to twice its recent minimum | Much of a validator's work under attack is not per round, so the interval rises far more than the load. But rounds under `flood` were already a third longer than the interval. |
| Slower transfers | Saturated sources were already limited to 1 MB/s. |
