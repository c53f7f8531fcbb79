# The fixed cost of a batch and of a copy

## Problem

Three measurements had become worse since 0.3.0. Forty domains with 300 groups on one machine failed 1,807 to 9,558 of 60,000 requests. Seven domains peaked at
44,100 requests/s against 61,100. And a one-core host of the reference deployment was 57% busy, with half of its execution in `pread`.

## Profiles

The guess for 40 domains was the page store: a commit and its syncs for each of 150 copies. **That was wrong.** A copy with one request a batch writes a version every 40 s,
and the disk threads had 0.5% of the samples. These shares are from async-profiler on four of the 40 managers, at 21aba8a1, which already skipped idle ticks.

| part | % of a manager's CPU time |
|---|---|
| The cluster state machine, its feed and its record archive | 24 |
| Block intake, with signatures | 8 |
| Ticks of the copies | 5 to 6 |
| Batches, headers and order entries on the event loop | 11 |
| Execution | 8 |
| Authenticating requests and headers | 7 |
| Sockets and TLS | 7 |
| Compiler; collector; the log's writer | 6; 4; 2 |

No Java method had 2% of the samples itself. The code is C1's, and runs with cold caches: the tick of a copy with nothing to do took 20 µs here, and 38 µs on a one-core host.
So the roofline is not the hashes and signatures, which are about a sixth, but the number of distinct objects that an event touches.

## Changes

The gains in percent are shares of local profiles before the change, so they are upper bounds. Only the rows with runs were timed.

| change | gain |
|---|---|
| An idle copy gets every fifth tick, and a holder whose group is current is not reconciled | Ticks were 8.6% |
| Checkpoints are compared only when an input has changed | 2.2% |
| The log's index has a tree for each partition, and the writer holds a key's slot | 3% |
| `ObjectRouter` clones its digest, and a header is hashed once for its record | 0.6% and more |
| These four together, with 40 domains, in three alternating runs | 13.3, 13.5 and 13.1 ms a request fell to 12.4, 12.6 and 12.1. Failed requests fell from 5,466, 6,174 and 1,514 to 2,120, 2,050 and 148. |
| Reports are counted only until a root is certified, and the record archive sweeps only current entries | Of 3.4% and 2.2% |
| A version at most every 4 s, not 500 ms | See below |
| An imported state file leaves the kernel's cache | See below |

The first version of the idle ticks failed 2 requests in `OverloadTest`, after a pause. It had also skipped the samples of the admission rates, and repeated votes up to 200 ms late.
Members now sample on every tick, and a due vote ends the idleness. The two were not tested separately.

### Versions of hot copies

With 7 domains an object gets 3,000 requests/s, so a version was always due, and each wrote the pages of the stored results and nearly all groups again.
With the longer interval and the other changes, the peak at da4ccf87 was 50,300, 56,200 and 67,900 requests/s, against 55,900, 58,400 and 72,900 for 0.3.0 in alternating runs.
Its median had been 72% of that release's, so I took 96% for the gain. **The next three runs did not confirm it:** at 094eea34, on a machine whose host withheld far more time, it was
[73%](earlier-performance.md#one-machine). The interval's gain is therefore not established, and it was never timed alone. A request cost more than in 0.3.0 in five of the six pairs, by 9 to 43%.

In the first three, the collector took 1.4 to 2.2 cores against 0.8 to 1.6, and the rate fell to half for single seconds in both builds. A manager's resident memory rose from 3.2 to about 4 GiB, probably because unwritten pages now
live long enough to be promoted. Full collections while the old generation grows from its initial 384 MiB are my untested guess for the remaining gap.
A longer interval also costs a restart up to 3.5 s more of the copy's load to replay. The reference deployment's ordinary copies write every 10 s, and are not affected.

### Reads on the reference hosts

In `PageStoreTrial`, with all files cached, `pread` is 13% of execution. On the real hosts it was 46%, or about 13 µs a read. A host there has 4 GiB, a manager of 0.9 GB and 2.6 GB of page files, which
would just fit. But it had read 2.1 GB of state files through the same cache. They are now evicted chunk by chunk.

That explained less than I expected. In the next trial, at 8f1c79c9 and on other machines, `pread` in lookups took 4.3% of the core against 6.2%, and execution 13.0% against 15.4%.
Ticks took 0.7% against 1.7%. The rest of the event loop and the syncs took more there, so the sum of the Java threads stayed at 30%. A read still costs more than twice the trial's, for a reason that I have not found.

### The remaining failures were refusals

With 40 domains, nearly all failed requests were those of the two to five hottest objects, refused as `OVERLOADED` while every object had a latency of about 1 s. Slow rounds make the onset look like a surge, and
the overload window's target is then below the latency without any backlog, so the window cannot grow. Those objects have the largest batches, so refusing them saves the least.
A host whose batches average fewer than 4 requests now keeps its idle window, unless it executes 400 ms late. The reference hosts have about 10, and are not affected.

| three alternating runs | 67adcc44 | with that rule, da4ccf87 |
|---|---|---|
| Failed requests of 60,000 | 19; 0; 0 | 0; 0; 0 |
| p99, ms | 2,845; 1,693; 1,898 | 1,541; 1,838; 1,312 |
| Highest latency, ms | timed out; 3,897; 3,528 | 1,965; 2,602; 1,638 |

Both columns include 66797a25, with which a half-idle member accepts repeats. That probably removed most of the failures. Except for 8f1c79c9, this entry measured the named commits before their last rebase.

## Not adopted

| option | reason |
|---|---|
| More inlining in C1 (`C1MaxInlineSize=80`) | 13.1, 12.5 and 12.3 ms a request against 12.1, 12.4 and 12.7, and a slower start |
| Reading a small group together with the pages before it | Not built. It would save one of two reads, which is 2.5% of a warm `PageStoreTrial`, and more when the states exceed the memory. |
| Records that hold only a page's changes | Not built. Versions are a fifth of that trial, and the collector, which copies the unwritten pages, another fifth. |
