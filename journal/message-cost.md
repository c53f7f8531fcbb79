# The cost of a message

## Problem

At d5710d06, on 400 one-core machines, a validator read 1,490 messages a second and sent 1,470. **The JVM's transport is a fifth of their cost.**

| part | percent of the core | for each message |
|---|---|---|
| The network's tunnel and interrupts | 24.2 | 82 µs |
| Framing, TLS and the system call of a send | 2.3 | 16 µs |
| The rest of the event loop outside the handlers: polling, reading, TLS and the scheduler | About 4 | 26 µs |

A message has one TLS record, one copy at each end, one `sendto` and one `recvfrom`, and stays on the event loop's thread. Busy links carry
no keep-alive. Five sixths of the sends are blocks, one to each domain in each round, so only the protocol can remove many packets.

## Acknowledgements

Linux holds an acknowledgement for 40 ms. After one such timeout it acknowledges at every read, until a send follows a receipt closely. Packets for
each message, over three loopback connections for 12 s, with jitter:

| pattern | default | `TCP_QUICKACK` cleared after each write | **before each read** |
|---|---|---|---|
| Both ends send every 31 ms | 1.26 | 1.26 | 1.26 |
| Every 60 ms | 1.70 | 1.65 | 1.48 |
| Every 110 ms | 1.77 | 1.77 | 1.56 |
| A bundle every 93 ms, answered after 140 ms | 1.87 | 1.67 | 1.62 |
| One way, every 31 ms | 2.01 | 2.01 | 1.51 |

Real managers with one host in each domain gained less, because all their traffic shares one link. The runs alternated.

| cluster | packets for each message: before; after | median latency, ms |
|---|---|---|
| 7 domains, rounds of 65 ms | 1.52, 1.40, 1.44; 1.44, 1.41, 1.40 | 239, 241, 248; 247, 247, 243 |
| 10 domains that saturate their cores, rounds of about 38 ms | 1.25; 1.25, 1.26 | 279; 342, 327, and 308 in an earlier run before the change |

On 400 machines, a validator received 4.26 TCP segments for each message before and 4.05 after, the tunnel's included. That is one trial each, with other changes between them.

Only control connections use it. A client's connection can have many small packets in flight, and could wait for its congestion window.

## System calls

The scheduler read the thread's CPU clock, which is a system call, about 4.5 times for each `recvfrom`. `ThreadCpuClock` extrapolates for 200 µs.
Under `strace`, which lengthens every interval, 2.4 to 2.8 remain. The saving in time is below the noise of these runs.

## Not built

| idea | reason |
|---|---|
| Workers that do not preempt the loop (`SCHED_BATCH`) | The loop had about 300 involuntary switches a second, which is an estimated 0.2% of the core. |
| One `io_uring` submission for a broadcast | It saves system calls and no packet, and many containers forbid it. |
| Another congestion control than the machine's | It is the administrator's choice, and the effect of BBR's pacing was not measured. |
