# JVM options

## Problem

The same process runs alone on a one-core host, and 40 to 120 times on one 32-core machine in tests.

## Collector

The serial collector was first chosen without a comparison, because on one core a concurrent collector competes with the event
loop. On 400 machines it let garbage fill the 2 GiB heap. Managers that share a machine still use it.

The runs below are on one-core, 4 GiB machines with 8 or 9 states of 100 MB (113 MiB each in the heap) and the reference rate for each object.
Options were compared within a run, by domain, on three or four hosts each unless a row says 13. Machines differ in speed by up to 2x.

| options | after | resident MiB with 9 states | pauses: share; median; longest |
|---|---|---|---|
| Serial, 64 MiB young | 60 s | 1,327 to 1,374; 2.1 GiB in the long run | 1.4 to 1.8%; 33 to 47 ms; 71 ms before any full collection |
| G1, heap that grows to its limit | 60 s | 1,670 to 1,682 | 1.5 to 2.6%; 37 to 45 ms; 110 ms |
| G1, heap resized at each cycle | 60 s | 1,415 to 1,487, peak 1,715 | 1.6 to 1.8%; 29 to 35 ms; 80 ms |
| G1, fixed heap, 64 MiB young, regions up to 92% live in 16 steps (13 hosts) | 250 s | 1,522 to 1,541 | 1.1 to 2.6%; 37 to 105 ms; 321 ms |
| **The same with 48 MiB, 90% and 32 steps** (13 hosts) | 250 s | 1,496 to 1,535; one at 1,660 | 1.2 to 2.4%; 40 to 74 ms; 157 ms |
| The same, promoting at once | 190 s | 1,510 | 1.2%; 44 ms; 71 ms |
| Young generation of 1 to 2% of the heap, goal 10 ms, promoting at once | 190 s | 1,513 and 2,053 | 2.2%; 42 ms; 166 ms |
| Young generation of up to 2%, goal 10 ms | 190 s | 1,898 | 5.6%; 9 ms; 96 ms |

On 40 one-core validators (ten for each of the last four rows' options), the pauses' share and median were 1.6% and 20 ms, 1.3% and 17 ms,
1.9% and 13 ms, and 5.1% and 9 ms. Their resident memory was about 500 MiB.

- **G1's own threshold does not fit.** It is a share of the heap. `CollectionTrigger` starts a cycle after 40 MiB of growth instead, so the
  heap can be large for the day when 13 domains are gone, and cost nothing before.
- **A heap that grows keeps its old young generations resident.** G1 puts young regions at the top, so each expansion moved them. That
  explains 280 MiB of the second row.
- **A fixed heap keeps its peak.** The host at 1,660 MiB had started three downloads while it loaded its states. The trigger now shrinks and
  regrows the heap after a peak. In a scratch program that dropped 3 of 12 states, resident memory fell from 1,492 to 1,262 MiB.
- **The final options,** with that release, held 1,425 to 1,482 MiB with nine states and about 1,295 with eight, 125 s into the load (13 hosts). Pauses took
  0.7 to 2% of the core, with medians of 25 to 52 ms and a longest of 116 ms.
- **Pauses are mostly page faults.** A young collection that touched no new page took 3 to 7 ms. During a transfer, pauses take 10 to 34% of the core.
- The margin is nil: nine states, their holes and history, and 220 MiB outside the heap make about 1.5 GiB. No run was longer than five
  minutes. History in memory grows for about 20 minutes between snapshots, by an estimated 130 MB at most, which would exceed the target.

## The first fault

A process's first epoch change slowed the log for 3 s, and the guess was class loading. On 40 one-core validators it loaded about 55 classes,
but caused 115 to 200 deoptimizations, against 12 to 18 for the second. Hot methods, such as those that parse blocks and apply commits, took a branch
for the first time and fell back to the interpreter. One run with ten domains for each row, in which only the first follower had the
option and the second, on the same machine, was the control:

| options | deoptimizations | follower's CPU against its control: before; in the 7 s of the change; in the next 7 s |
|---|---|---|
| Default | 198 | 0.95; 1.01; 1.01 |
| **`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`** | 6 | 1.03; 0.80; 0.77 |
| C1 only | 0 | 1.08; 0.61; 0.87 |

Takeovers left only two to six pairs for the later figures. With the option on all hosts, the first recovery from a lie took as long as the second, about
0.5 s of log time, against 1.6 s in two runs before. That run had half the load, because a load machine started late. A class-data or AOT cache was not tried
again, since class loading was not the cause.

The commit that changes every view still ran interpreted. `FaultWarmUp` runs such commits on a scratch state machine, in about 1.5 s at low priority. When six
domains were lost, the event loops of the one-core standbys were late by 123 ms a second without it and by 75 with it (medians of 17 hosts each, one run).

## Start-up

From launch to the first event, with 40 domains, 300 objects and 9,000 clients in the genesis file,
`-XX:ActiveProcessorCount=2`, three alternating runs on a busy machine:

| options | wall time, s | CPU, s |
|---|---|---|
| Default compilers | 2.2 to 2.6 | 5.0 to 5.7 |
| C2 thresholds six times higher | 2.3 to 2.9 | 4.4 to 5.1 |
| Dynamic CDS archive | 1.5 to 2.0 | 3.6 to 4.6 |
| AOT cache | 1.3 to 1.6 | 3.3 to 3.8 |
| C1 only | 2.0 to 2.6 | 2.8 to 3.5 |
| AOT cache and C1 only | 1.4 to 1.6 | 2.1 to 2.4 |

Pinned to one core, the default took 4.8 s and the AOT cache 3.6 s. Training the cache takes 9 s and has to be repeated
after every build, and more than half of the start is spent before the manager opens anything, reading the genesis file
and loading the cryptography provider. The cache was not adopted at this point.

## Compilation on a shared machine

40 managers, 300 objects of 7 replicas and 2,000 requests/s for 20 s, one run each, while other work used ten or more of
the 32 cores:

| options | CPU a request | failed requests of 40,000 |
|---|---|---|
| Default compilers | 34.5 ms | 28,485; 33 hosts entered purgatory |
| C1 only | 10.7 ms | 1,002 |

The assumption that tiered compilation would be affordable was wrong: every JVM compiles the same code, and runs
profiling code until it has.

A thread breakdown of the same cluster (30 s of load) showed C2 taking 13 cores from start to end. With C1 only,
15% of the samples were in the JDK's SHA-256, whose intrinsic needs C2, and the event loops ran rounds as fast as the
saturated machine allowed. One run each, on the same busy machine:

| options | CPU a request | median / p99 latency |
|---|---|---|
| Default compilers | 13.4 ms | 1,356 / 2,484 ms |
| C1 only | 11.8 ms | 680 / 1,199 ms |
| C1 only, repeated with 20 s of load | 10.0 ms | 1,143 / 1,992 ms |
| C1 only, AWS-LC's SHA-256, 50 ms rounds | 9.3 ms | 281 / 503 ms |

The last two changes were not timed separately. Launchers now choose C1 and the native SHA-256 when a manager has fewer
than three cores of a shared machine, and a loopback cluster gets a round interval that fits the machine. A manager on
its own host keeps both compilers.
