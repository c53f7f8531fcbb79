# Hot paths

## Problem

On 120 one-core machines at 6,000 requests/s, rounds took 70 ms instead of 20. The guess was that validators ran out of CPU
in parsing and tallying. The profile said otherwise: the event loop used 17% of a validator's core, the optimizing compiler
(C2) 10 to 25% of each profiled host, and the network tunnel about 20%. Young collections paused for 30 to 110 ms.
[roofline.md](roofline.md) has the unit costs.

Unless marked, figures are three runs on a quiet 32-core virtual machine, alternating with the tag `baseline`. Each series
ran on a fresh machine, so compare only within a row or table.

## Changes that were kept

| change | measure | before | after |
|---|---|---|---|
| Feed backlog stored encoded | `CollectorBenchmark standby 0`: p99 time to finish a round | 32, 35, 59 ms | 21, 21, 22 ms |
| | Share of the core | 27 to 29% | 22 to 23% |
| | Longest round with `-Xmx400m`, which forces a full collection | 214 to 227 ms | 100 to 129 ms |
| Less inlining | CPU time of that benchmark's first 15 s | 12.7 to 14.8 s | 10.1 to 10.5 s |
| | **Cost:** a request in a batch of 2; of 64 | 29 to 38 µs; 30 to 33 µs | 31 to 36 µs; 40 to 43 µs |
| | **Cost:** a snapshot | 2.1 to 2.5 ms | 2.7 to 3.8 ms |
| Pages scanned, and roles checked, without allocation | A request in a batch of 2; of 64, with less inlining | 41 to 52 µs; 61 to 69 µs | 31 to 36 µs; 40 to 43 µs |
| | The same with default inlining | 30 to 34 µs; 31 to 32 µs | No gain |
| C2 at nice 10 | p99 of a cold cluster (below) | 212 to 219 ms | 160 to 164 ms |
| | Its median | 79 to 81 ms | 75 to 77 ms |
| Parallel collector and 512 MiB young generation, from 3 cores a manager | Peak at 7 domains, with all other changes | 19,300 to 26,000/s | 29,100 to 32,300/s |
| Votes submitted at most twice a round | Not measured. By count, a validator receives at most 900 submissions a second instead of about 2,000, and a vote waits up to 10 ms. | | |
| Commits applied after the proposal or acknowledgement has left | Not measured. It moves two commits, of 1.5 ms warm and about 5 ms on the test machines, off the critical path of a round. | | |

The last two need 40 domains of several one-core hosts, which one machine cannot imitate.

The *cold cluster* is 7 managers, each pinned to one core after its start, at 1,500 requests/s for 30 s. All changes together
took it from a median of 92 to 113 ms and a p99 of 252 to 359 ms to 75 to 77 ms and 160 to 164 ms. C2 used 72% of the
samples of a starved manager under its first load, so warm-up decides how a restarted host behaves. Less inlining is a real
trade-off; it is on for one core and off from three. `-Dcordon.compiler.nice=0` restores the priority.

Serial collection was 16% of a manager's CPU time at 7 domains. With 2.6 busy cores a manager, that stopped it for about 40%
of the time. In single runs, a serial young generation of 1 GiB gave 28,000 requests/s, and a parallel one 31,200.

The simulator found one defect: a buffered vote could leave after its batch had expired and been deleted. The buffer now
drops such votes.

## Tried without gain

| option | result |
|---|---|
| G1 | 25% of the core against 23%, the same p99. A standby stayed at 550 to 600 MiB against 750 and rising; an ordinary host took 90 MiB more. Worth a longer run. |
| ZGC; generational Shenandoah | 32 to 57%; 45 to 56% of the core, against 25 to 43% |
| Young generation of 24 MiB, tenuring threshold 1 | A standby's p99 fell from 21 to 14 to 17 ms, but it used 2 points more CPU, and an ordinary host's p99 rose from 2 to 6 ms. |
| Huge pages, tenuring threshold 1 | p99 from 21 to 17 to 18 ms. Left off, because a fault can wait for memory compaction on a small host, and that was not tested. |
| C2 at 40 managers on one machine, single runs | 17,000/s after 30 s, with C2 still at 11%; 16,200/s with thresholds ten times higher; C1 15,300/s. All had a young generation of 256 MiB. |
| 8 workers instead of 4 at 7 domains, single run | 30,200/s against 31,200/s |

The first collector comparison was wrong: all 300 objects of the benchmark's log took their checkpoints in the same round, and
signing their headers was the p99. Only its CPU figures are used above.

## Considered and not built

- **Cheaper authentication**, since [built](request-authentication.md); this argument was wrong. Signatures are 57% of the managers' CPU time at 7 domains. A MAC cannot be checked by an outsider,
  so wrong execution would be unprovable. No maintained Java library has native batch verification, and it accepts other
  signatures than single verification. Trusting the votes of f + 1 domains helps only if a group is larger than f, which is
  false at 40 domains.
- **Compact votes and parents.** The digest is 32 of a vote's 47 bytes. Replacing parent ids by one hash saves a third of a
  block, or about 3% of a validator's core, and needs a second format for twins.
- **Faster tallying.** The profile of a commit is flat: tallies 15%, parsing 12%, collection 17%, sweeps 9%. Halving all of it
  saves 4% of a standby's core.
- **A bound on payload per second.** If validators merely stop referencing a domain that is over its rate, one hostile block
  without payload can reference the large ones, and everyone must fetch them. A validity rule works, such as large blocks in
  one round of D/2. But the log excuses late owed items only while a domain's last block was full, so correct domains would be
  convicted between their large blocks. The two must be designed together.

## Requests per core

The second round started at 30,000 requests/s for 7 domains and 11,700 for 40. *Idle* is a 32-core machine that ran nothing else;
*shared* is one that other work loaded, where only CPU times mean much.

| change | measure | before | after |
|---|---|---|---|
| [Session tags](request-authentication.md) | Managers' CPU a request, 7 domains, shared, one run each with the compiler still busy | 991 µs | 515 µs |
| Client threads exchange groups, and sweep less often | The load process's CPU a request in the same runs, which includes the new tags | 110 µs | 72 µs |
| Purging 2 s late, and one merge buffer | A request in a batch of 64, thread CPU time, shared, two runs | 38, 49 µs; 31 KB allocated | 26, 26 µs; 15 KB |
| A lookup stops early and loads its cache lines first | The same, alone; on top of the previous row | 38, 49 µs; 26, 26 µs | 31, 46 µs; 29, 27 µs. **No clear gain.** It was kept because the lookup was a quarter of execution in a cluster's profile. |
| These four together | Peak at 7 domains, idle, three runs | 29,800 to 30,600/s | 58,700 to 69,000/s |
| One batch and one sync a round (`RoundSchedule`) | Median latency, 40 domains, 90 ms rounds, 4,000/s, idle, three runs | 683, 405, 377 ms | 541, 334, 338 ms |
| | Managers' CPU a request there | 5,130 to 5,270 µs | 4,480 to 4,720 µs |
| | Syncs a round of a host with 25 to 29 copies; batches a round of an object. Separate machines, 10,000/s, one run each with other changes between. | 22; 1.18 | 3; 0.91 |
| Waiting for all votes, with the previous row | Peak at 40 domains without C2, idle, one run | 11,700/s; 1,832 µs | 18,000/s; 1,182 µs |
| Young generation of 2 GiB, 8 collector threads, huge pages | Time that a manager is stopped, 7 domains, shared | 10% | 3% |
| | Peak, idle, one run, with other changes between | 54,200/s | 71,100/s |
| Young generation of 256 MiB and huge pages | Peak at 40 domains without C2, idle, one run | 18,000/s | 20,600/s |
| C2 and a ramp of 70 s (options of the benchmark, not defaults) | The same | 20,600/s | 31,200/s; `baseline` also gains, from 11,400 to 17,400/s |
| 28,000 outstanding requests instead of 16,000 | The same, with other changes between | 31,200/s | 38,900/s |

Purging later changed two tests, which now advance the log time by that delay before they count entries. The trie's own tests pass
a purge time equal to the log time and are otherwise unchanged.

| tried and not kept | result |
|---|---|
| `round_interval_ms: 4` at 7 domains, for low-load latency | 52 ms instead of 67 in the 4 s after a peak, while the adaptive interval was still falling. On a starved machine it failed 95 requests at a median of 3 s, in one run. |
| One client event loop for two workers instead of four | 73,800 and 77,600/s against 69,900 and 71,400/s, but one of the runs failed 4,112 requests, and the machine's noise differed. |

I blamed the new traffic budget when runs on the shared machine began to fail up to 160,000 requests. It had delayed no message. The
failures were refusals for overload with the admission window in force, and the idle machine showed none at 7 domains.

BFT-SMaRt could not be installed on the idle machine. On the shared one it reached 59% of its earlier figure at 7 replicas, with the
machine 14 to 19% idle; the cause was not located. In its first 40-replica run, rate and latency account for only half of the clients.

## Open

- The machine is still 20 to 28% idle at the peaks. Collector pauses and the limit on outstanding requests each explained a part. That
  all members execute at the same point of a round is a guess for the rest.
- A steep ramp on cold or starved JVMs ends in refusals, which last until the compiler has caught up.
- At 7 domains the median at low load rose from 62 to 74 ms. It is measured right after a larger peak; the cause was not located.
- With more than 15 domains, a member that does not vote makes its groups verify every signature again, so their capacity falls.
