# A validator that cannot keep up

## Problem

In two cold starts on 400 one-core machines, a correct domain had no block committed for about 20 s. Its validator's machine was saturated, with 31 to 49%
of the core for the event loop. The validator held 200 to 300 suspended blocks and received 1.2 to 5.3 MB/s; a timely one received 0.06 to 0.5 MB/s.
In one run a follower, mostly 25% busy, was up to 37 rounds ahead of it.

The causes are inferred from these metrics and the code. There is no profile or message trace of those hosts.

| cause | change |
|---|---|
| A range request timed out after 300 ms, also if the requester had not read the reply. The next server sent the same page. | Up to 900 ms of busy time extend the timeout |
| A page began above the decided round, without late ancestors below it. Then 8 rounds of it, about 300 blocks, wait for a fetch. | A page includes missing ancestors |
| Progress reports wait in the same sockets as blocks, so a backlog hid the lag, and the fetcher asked many holders (120 requests a second in one run) | A backlog that lasts 100 ms counts as lag |
| Nothing replaced a validator that sent heartbeats but no timely blocks | It resigns after 2 s of lag (`LagMonitor`) |

## Simulation

Cold start of 16 domains, 20 ms rounds, 1,000-byte payloads, 12 s, one seed. Only the first validator of domain 0 has CPU costs. The table gives the
greatest age of that domain's last committed block, in seconds.

| CPU slowdown | 3 standbys, before | after | 1 standby, before | after |
|---|---|---|---|---|
| 6 | 1.2 | 0.5 | 0.6 | 0.4 |
| 7 | 1.5 | 0.6 | 7.8 | 7.8 |
| 8 | 8.8 | 1.1 | 2.0 | 1.9 |
| 12 | 9.6 | 1.7 | 9.6 | 9.6 |
| 20 | 10.3 | 3.0 | 8.6 | 8.6 |

So the handover gives nearly all of the gain. With one standby, the fetcher's change cut requests from 68 to 56 and from 32 to 13 (slowdowns 6 and 8).
The two range changes had no effect there: the model has one slow domain and no cost of decryption. `SlowValidatorTest` checks them directly.

**Wrong guess:** that peers' progress reports show the lag. At slowdown 12 the validator was in round 229 of 584 and had requested no range, because
every report that it had read was equally old. The age of its own last committed block does not have that delay.

Resigning only for a follower that is ahead was rejected for the same reason: followers get their blocks from the validator, and usually lag with it.
A backoff limits useless handovers instead.

## Round interval

Cold starts on 400 machines, two runs for each limit on a validator's request, before the changes above. The ranges cover medians of 6 s windows, from
12 to 30 s after the first window.

| limit | rounds a second | machine busy | validators with over 20 suspended blocks |
|---|---|---|---|
| 100 ms | 6.8 to 9.7 | 99 to 100% | 7 to 10 |
| 250 ms | 4.4 to 6.0 | 68 to 99% | 0 to 1 |

With 100 ms, three to five correct domains went silent in each run. A cold JVM needs about 200 ms a round, so the limit is again 250 ms for a
validator without replicas. In one pair of runs both had an interval of 69 ms after 42 s, and later made 3.5 to 4.3 rounds a second at the
higher limit against 4.4 to 4.9 at the lower.
