# Compiling fault handling before the first fault

## Problem

On 400 one-core machines, 87% of a flood's failed requests were in its first 10 s. In the first 4 s an ordinary host's event loop went from
13 to 30% of the core, and the first compiler (C1) from 0.4 to 10%. The optimizing compiler (C2) then took 9 to 12% until the end.

C2 does run at nice 10: the machine's nice time equals its time plus concurrent marking. But that still gives it a tenth of a saturated core, and
steal time rises with all use, from 2% to 10 to 13%. C1 runs at normal priority.

## Method

Ten managers on one 32-core virtual machine, each pinned to a core, with 10 objects and 670 requests/s. Three start `flood` 40 s into the load.
The seven correct ones are validators too, and differ in their options. Other work kept the load average between 65 and 170, so the figures are thread CPU
times, in percent of a core. Each row is the mean of one to three hosts in one run. Hosts with equal options differ by up to a quarter, so compare within a run.

| run | options | before: process | first 8 s: loop / C1 / C2 | next 17 s: loop / C2 |
|---|---|---|---|---|
| 1 | No cache | 28 | 33 / 6.4 / 24 | 25 / 16 |
| | C1 only, native SHA-256 | 23 | 33 / 3.9 / 0 | 33 / 0 |
| | C2 thresholds ten times higher | 29 | 43 / 6.6 / 20 | 37 / 15 |
| 2 | No cache | 28 | 32 / 6.7 / 30 | 28 / 16 |
| | Cache, trained on this benchmark | 27 | 30 / 3.6 / 37 | 28 / 10 |
| | And `AOTCompileEagerly` | 24 | 26 / 1.1 / 30 | 25 / 5 |
| | Cache and C1 only | 25 | 35 / 3.1 / 0 | 35 / 0 |
| 3 | No cache | 32 | 32 / 6.9 / 26 | 28 / 16 |
| | Cache of `bin/train-aot-cache`, eager | 27 | 28 / 4.1 / 40 | 26 / 12 |
| | **And `TrainedClasses`** | 23 | 27 / 0.6 / 28 | 28 / 13 |
| 4 | The same | 27 | 26 / 0.5 / 28 | 26 / 11 |
| | C2 after 16,384 calls, not 2,048 | 29 | 28 / 0.4 / 17 | 28 / 11 |
| | After 65,536 calls | 28 | 31 / 0.3 / 10 | 30 / 5 |
| | `SkipTier2IfPossible` | 22 | 28 / 0.3 / 18 | 26 / 7 |

In run 3, the event loop's timers were late by 23 ms a second in those 8 s without the cache, and by 8 with it. C1 compiled 82 methods in the
10 s around the flood's start, against about 1,080 in an earlier run without a cache.

## On 400 machines

One `flood` trial at 36b9fddf, with options that differed by host index, so 27 correct hosts or more for each row. The indexes also differ in load, and
hosts without the cache had the most. Figures are for seconds 4 to 10 of the flood.

| options | machine busy | loop / C1 / C2 | timers late, ms a second |
|---|---|---|---|
| No cache | 97 | 26 / 6.1 / 8 | 94 |
| **Cache** | 91 to 97 | 22 / 1.5 / 18 | 32 to 63 |
| Cache, C2 after 65,536 calls | 86 | 27 / 1.6 / 7 | 49 to 52 |

So the cache does not remove C2's work: the JVM optimizes a trained method only after 2,048 calls. Delaying that frees idle time, but slows the
event loop, and timers were no less late.

## With shards

The training now has 13 domains, four shards, a split and `mixed`. Ten managers ran `mixed` from three other domains on four cores, and two used each cache.
`-XX:AOTMode=on`, which refuses to start without a usable cache, showed that the test kit's launcher uses it.

| methods compiled in the attack's first 15 s | C1 | C2 |
|---|---|---|
| The earlier training | 300; 311 | 340; 326 |
| **With shards** | 268; 288 | 268; 283 |

The gain is small. Of one host's 268 methods for C2, 218 were trained and had only reached their 2,048 calls, and three compiled methods were discarded by a trap.
So most of C2's work at an attack is code that becomes hot, which no training removes.

## What failed

- **200 commits of hostile records in `FaultWarmUp`** cut C2's time in the first 8 s of that attack from 730 and 750 ms to 480 and 450. But a commit cost the same then
  (1.70 and 1.57 ms against 1.51 and 1.61), and the two hosts with it were still compiling their steady-state code 40 s after the load's start, with 3 to 4 s of C2 in the 12 s before
  the attack against 0.2. That was one run on saturated cores. It was not kept.
- **Initializing all trained classes at the start was a serious regression.** It queued thousands of methods, and C1's time for each grew with the queue. On 400
  machines C1 used a median of 6 s and at most 24 s, against 4 and 5 s without the cache, and correct domains were convicted in all three cold starts (which also
  touched 512 MiB first). The local benchmark hid this behind its idle period. The classes are now initialized 8 ms apart, from 10 s on. On a pinned manager, C1's time in
  the first 9 s fell from 5.1 to 2.4 s; it is 1.1 s without a cache.
- **Recording every method that ran four times** cut a handshake from 3.4 to 2.8 ms, but took 15 s of C1 before that pacing. It was not tried again.
- **The first cache did nothing.** It was recorded with a flight recording, which adds the module `jdk.jfr`, and created without. The JVM then omits
  the linked classes and the profiles. All three steps now add that module.
- **Eager compilation waits for class initialization,** which for fault handling is the fault. Hence `TrainedClasses`.
- **`SkipTier2IfPossible` is best once it has finished,** but methods stay interpreted while they wait for C2. With 700 MB of state, a manager was ready after 13 to 19 s, against 8.5 s
  with the chosen options and 9.6 s without a cache, and one was convicted.
- **C1 alone uses the least CPU in a flood's first seconds,** but its event loop needs a third more for ever.

## Limits

The compilation has moved, not vanished. In a later trial with the pacing, no domain was convicted at the start, but C2 took 23 to 45% of a validator's
core for 35 s, and the log ran 3 to 5 rounds a second meanwhile. Whether the one causes the other was not tested.

The training cluster has one host in each domain, so failover and a remote feed are compiled on first use, as before.
