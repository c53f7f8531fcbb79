# Where the time goes

**The main job mostly waits for the log's rounds. Its machines are a third to a half idle, and its tails come from slow machines.** Each figure is one trial. [The entry on shards](shards.md#where-the-time-goes) has the later table.

## The trial

The build was 2d85d21e, at [full size](../docs/performance.md#method): 400 one-core machines in 40 domains, 300 objects of 7 members and 13 learners, 9,000 client keys and 20,000 requests/s. The state had 10 million prescriptions, not the reference deployment's 100 million. One domain was killed, and 30 s later another lied. **None of 1,100,193 requests failed, and all 534,499 written prescriptions read back, with no violation.**

The machines' speeds differ by 2x or more, and their network runs through a tunnel on the same core.

    kit/reference/time_breakdown.py OUTPUT --network-process TUNNEL

## The table

The shares are percent of a core: computing, sending, on disk, and idle. The rest went to other tenants (3 to 7) and to other processes, among them the sampler.

| phase | limit | half | 90% | last | shares up to the 90% | waiting for | why the last were last |
|---|---|---|---|---|---|---|---|
| Start: 400 hosts, from the launch until ready | About 2 s | 17.0 s | 25.0 s | 53.3 s | 75, 2, 0, 17 | The log's first commits | **Slower machines.** Two standbys of `d16` were never idle and lagged the log. Their domain's other hosts were half idle, waiting for their feed. |
| A request, before the faults | 45 ms | 346 ms | | Slowest 1%: 1,292 ms | Validators 37, 15, 2, 34. Replica hosts 26, 7, 4, 53. | **Order: 222 ms**, five rounds of 44 ms. Execution: 8 ms. Others' signatures: 25 ms. | **One load machine** sent every one of the slowest 1%, nearly all within 3 s. No host logged a stall. |
| A request, during the faults | 45 ms | 388 ms | | Slowest 1%: 1,060 ms | Validators 38, 16, 2, 34. Replica hosts 26, 7, 5, 53. | Order: 252 ms. Execution: 10 ms. Signatures: 31 ms. | **A fault.** 57% were sent in the two seconds around the liar's exclusion, which ends the epoch. |
| A lost domain: 64 members replaced | 2 s | 3.94 s | 3.94 s | 3.94 s | As in the next row | The suspicion timeout of 4 s | No tail: one commit promotes all the learners. |
| Its 150 copies restored, 1.35 GB | 2.7 s | 6.9 s | 10.6 s | 21.8 s | Replica hosts 28, 7, 5, 50 | That timeout, and then each host's earlier transfers | **A slower machine with more work.** The last three went to one host, which was 1% idle and lost 25% of its core to other tenants. One of them took 15.6 s, and another 1.2 s. |
| A liar: 43 members replaced | 0.08 s | 0.11 s | 0.11 s | 0.11 s | Too short to sample | The corroborations' commit | No tail: one commit |
| Read-back: eight load machines | 26.7 s | 27.8 s | 28.8 s | 28.8 s | Validators 34, 16, 1, 39. Replica hosts 20, 6, 5, 60. | The offered rate | Not examined; the tail is under 1 s. |

Recoveries end at a log time, which trails the wall clock by a few rounds. So the liar's 0.11 s understates the wall time severalfold, and is not within twice its limit.

## How the limits were counted

They are estimates from [unit costs](roofline.md#unit-costs) and this trial's counters, for this design on these machines.

| limit | count |
|---|---|
| A round: 10.5 ms | A validator verifies 39 signatures (2 ms) and exchanges 98 messages, whose tunnel and interrupts took 6.8 ms. One link adds 1 ms, and one sync 0.6 ms. |
| A request: 45 ms | Three rounds for a commit, half a round until the next block, six further links of 1 ms, two syncs and 0.4 ms of signatures |
| A lost domain: 2 s | A pause of 2 s must not be suspected. |
| Its copies: 2.7 s | Those 2 s, and the fastest measured transfer of 0.7 s. There are more replica hosts than copies, so all could run at once. |
| A liar: 0.08 s | One request that shows the lie, and one commit of the corroborations |
| The start: 2 s | A guess of 1 s for the JVM, and 1 s to read, hash and write a host's 226 MB of states. The disk was busy for 0.2 s on the host that I checked. |
| The read-back: 26.7 s | 534,499 reads at the offered 20,000 a second |
| Throughput: 230,000 requests/s | A replica host executes 7.1% of all requests at 37 µs each, and one in the hottest copyset 1.5 times as many. |

## How the shares were measured

Each machine samples its kernel's counters every 2 s. *Computing* is the manager's CPU time without its storage threads, and includes its socket calls. *Sending* is interrupts and the tunnel's CPU time. *On disk* is I/O wait and the storage threads. At the start, threads are not told apart. The waits of a request are the proposers' `cordon_replica_*_wait_seconds_total` for each batch. They leave out the client and the wait for the next bundle, which together explain the remaining 90 ms or so.

## At the limits

These trials followed on the same machines, without a read-back.

| trial | result | where the time went |
|---|---|---|
| A ramp to 64,000 requests/s in 95 s | The first request failed at 33,000. Receipts peaked near 46,000 a second, and 452,266 of 2.7 million requests failed. Five correct hosts were sanctioned. | **The tail.** At the first failures, the median replica host was 51 to 56% busy, and 10 to 13 of 280 were saturated. At the end it was 75%, and 57 were. Rounds stayed at 20 a second. The load machines themselves refused 132,385 requests, so this understates the cluster. |
| `mixed` from 13 domains | 358,107 of 740,150 requests failed | **Waiting.** The round interval rose from 36 to 240 ms, and five exclusions each ended an epoch. Validators were 62 to 64% busy while the log made 1.5 to 2 rounds a second. See [the cause](#why-mixed-slows-the-log). |

**In each of the three starts, a correct domain was convicted as silent** when the grace period ended, and in one of them two were. In the first, that domain's validator changed three times in 20 s, while handshakes between the machines timed out.

The audit of `mixed` got no answer from one correct follower, and so reported a crash. That manager's log continues through the audit.

### Why `mixed` slows the log

A validator requests the interval at which its loop would be 70% busy, and [assumes](round-pacing.md) that all of its work is per round. With a share u of other work, the request is c / (0.7 - u) for a round's own cost c, and reaches its cap of 250 ms as u nears 0.7.

| the median validator's loop, percent of its time | before | 2 to 6 s into the attack | 22 to 28 s into it |
|---|---|---|---|
| Rounds a second | 26 | 3.4 to 4.3 | 4.4 to 5.8 |
| Blocks | 22 | 4 to 5 | 5 to 6 |
| Commits | 12 | 18 | 15 to 19 |
| Unsolicited messages and handshakes | 0 | 17 to 18 | 4 |

The cost of blocks falls with the rounds. Commits cost more in each second than before, in a sixth of the rounds: votes, snapshots and placement follow time and faults, not rounds. So slower rounds relieve little, and five of them take longer than a second.

## After further fixes, and against 0.4.0

A second set of machines ran 87c4c121 and 489c700d (0.4.0) in turn, once each. It was faster: the mean replica host lost 3% of its core to other tenants, not 7%. No trial had a violation.

| | 87c4c121 | 0.4.0 |
|---|---|---|
| The main job: failed requests of 1.1 million; read back | None; all | None; all |
| Median latency before the faults; p99 | 290; 538 ms | 303; 601 ms |
| Lost domain: replaced; copies restored | 3.98; 13.7 s | 3.94; 27.6 s |
| Liar replaced | 0.37 s | 0.23 s |
| Managers' CPU time a request | 5.9 ms | 5.6 ms |
| The ramp: first failure at; most receipts in a second | 39,400; 61,200 | 44,500; 58,900 |
| Its failed requests of 2.7 million; correct hosts sanctioned | 85,450; one | 118,332; none |

The time went to the same places. At 87c4c121, half of the hosts were ready after 14.4 s, 90% after 16.7 s and the last after 23.9 s. A request waited 196 ms for its order, 7 ms for its execution and 20 ms for signatures. Three quarters of the slowest 1% during the faults were sent in the second of the liar's exclusion. No start convicted a domain, in either build, so the first set's convictions and its lower capacity probably came from its machines.

`time_breakdown.py` counts a move for balance as a new copy, and 87c4c121 starts moves during the trial. The table therefore has the report's time for the copies.

## On slower machines

A third set ran e9922167, which has the new rules for epochs, reservations and unread calls, with 87c4c121 between its two trials. The mean replica host lost 6 to 9% of its core to other tenants. No trial had a violation.

| | e9922167, first | 87c4c121 | e9922167, second |
|---|---|---|---|
| Failed requests of 1.1 million; read back | **12,285**; all | None; skipped | None; all |
| Sanctions of correct hosts, most of them displaced members | 44 | 98 | 45 |
| Median latency before the faults, ms; rounds a second | 429; 17.8 | 495; 15.7 | 374; 22.0 |
| Lost domain replaced; liar replaced, s | 4.07; 0.27 | 4.00; 0.21 | 4.03; 0.39 |

The failures began before the first fault, and ended about 15 s after three hosts of one copyset began to lose their members. Two of those hosts had no idle time, and lost 14 to 18% to other tenants. Three trials cannot separate the builds from the machines.

| the second trial | limit | half | 90% | last | shares up to the 90% | waiting for | why the last were last |
|---|---|---|---|---|---|---|---|
| Start | About 2 s | 19.5 s | 26.7 s | 64.4 s | 75, 3, 0, 14 | The log's first commits | Not examined |
| A request, before the faults | 45 ms | 374 ms | | Slowest 1%: 933 ms | Validators 38, 16, 2, 33. Replica hosts 29, 7, 4, 49. | Order: 247 ms. Execution: 11 ms. Signatures: 33 ms. | One load machine sent half of them |
| A request, during the faults | 45 ms | 489 ms | | Slowest 1%: 1,321 ms | Validators 38, 15, 1, 35. Replica hosts 27, 7, 4, 50. | Order: 342 ms. Execution: 12 ms. Signatures: 41 ms. | Over half were sent in the second of the exclusion |
| New copies after the loss, moves included | 2.7 s | 7.7 s | 24.3 s | 46.0 s | Replica hosts 27, 7, 4, 52 | The suspicion timeout and earlier transfers | Not examined |

### A shorter limit for the round interval did not help

The attempt: a validator requests at most three times its lowest recent need, or 120 ms if that is more. A cold JVM thus still gets 250 ms. Each column is one trial of `mixed` on those machines, without a read-back.

| limit of a request | 250 ms, unchanged | 3 times, or 120 ms | 2 times, or 70 ms |
|---|---|---|---|
| Failed requests of 740,000 | 462,208 | 444,868 | 436,678 |
| Rounds a second during the attack | 2.4 | 3.4 | 3.8 |
| CPU of the median validator; replica host | 71%; 77% | 76%; 85% | 81%; 85% |
| Sanctions of correct hosts | 23 | 118 | 84 |

It was not kept. Rounds stayed far slower than either limit, so the interval is not the main cause: processor time, timeouts and changes of epoch are left. From 5 to 10 s into the attack, the median replica host was 97 to 98% busy in all three. Two to five hosts missed each audit, which reports them as crashes; the four logs that I read continue to the end.

## What stands in the way

| aim | measured | obstacle |
|---|---|---|
| A request within 90 ms | 346 ms | A round takes 44 ms instead of 10.5: the median validator is busy for 29 ms, and idles while slower ones finish. A request also waits five rounds instead of 3.5. Both are coordination, so faster execution would gain under 10 ms. |
| 115,000 requests/s | 33,000 without a failure | The slowest hosts of the hot copysets. A replica host also spends 20% of its core in its workers and event loop for 1,430 executions a second, or 140 µs each. |
| Copies within 5.4 s | 21.8 s | A transfer stays on its host, however slow that is. |

No speed work was done here.
