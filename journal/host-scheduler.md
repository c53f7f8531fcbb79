# The host scheduler

## Problem

At e8d1dc4, `flood` from 12 domains failed 606,418 of 900,000 requests on 400 one-core machines. Part of the cause was on each host:

- Byte budgets did not bound CPU time, and cores had to grant credit by hand for everything that they needed.
- All sockets had one priority, and handshakes were limited by address only. Every host accepted about 300 in 10 s.
- `TCP_USER_TIMEOUT` also expires on a zero window, so throttling closed links, and the lost messages were not counted.

## Options

These were compared on paper. Only the last was built.

| option | verdict |
|---|---|
| Strict priorities | A hostile validator starves every lower class. Each class has a quantum instead. |
| Fair queuing alone | A flood takes all idle time of the loop, which on one core is the workers' time. |
| One 5% pool for unsolicited traffic | Under a flood, 10 ms of a correct domain's evidence would take 2.6 s. |
| Cores mark each message as useful | The same as credits, and stale messages after a pause would be unpaid. |
| Charging elapsed time | Preemption and pauses would be charged to correct peers. Thread CPU time is used. |
| A cleartext host index before TLS | It can be forged to fill a correct domain's queue. The source address is used. |
| A class from the receiver's state, an allowance for each domain, and a 2% pool for the excess | Chosen |

The shares and bursts are estimates. The 110 µs for a packet was measured on one-core machines.

## What failed

The first run on 400 machines (98aefbe) collapsed before any fault: 4 to 5 rounds a second against 12 without the scheduler, and
six correct domains were reported silent. Almost nothing was charged as excess, so the allowances were not the cause. That build made
two changes at once, and the run does not separate them:

- It kept a connection to every host. Ordinary hosts spent 32% of their core outside the JVM with 468 links, against 17% with 60.
  The background dialing was deleted, and keepalives now start after 10 minutes in place of 15 s.
- Validators had 22 suspended blocks on average, and one sent 120 fetches a second. By reading, there were two causes. Deficit
  round-robin made a domain skip up to 20 turns after a block that completed a commit. And the fetch timer assumed that every
  readable socket had been read before it ran. Both are changed.

Under `flood` that build failed 789,000 of 900,000 requests, more than e8d1dc4. Ordinary hosts were saturated, with 56% of the core
outside the JVM, for 844 received and 646 sent messages a second: about 300 µs a message, not 110. Sends were charged to nobody, and
probes shared the large allowance of groups. Probes now have their own class, and both costs are charged. The effect of
these changes was not measured by itself.

The same build without the mesh was healthy before the attack (12.3 rounds a second, no suspended blocks), so the mesh caused the
collapse. Its flood still failed 719,000 requests. Saturated hosts refused 65 of 75 calls a second, which needed 8% of the core, and
the flood took what that freed. So 150 calls a second are now always admitted, and saturation lowers the flood's rates.

That guarantee broke the `overload` scenario, whose hosts complete about 60 calls a second each: the backlog had no bound. Refused calls now
count against the rate too, so the guarantee ends when more than 150 a second arrive. One run each, at load averages of 40 to 86:

| guarantee | certified, of 100,018 | median to a receipt; to a failure | seconds without a receipt |
|---|---|---|---|
| 150 admitted calls a second | 6,315 | 4.4 s; 2.3 s | 12 |
| Only while at most 150 arrive | 14,067 | 2.3 s; 0.15 s | 1 |

The first queue delay was the duration of a class's backlog, which a flood can extend for ever. It is now the wait for one turn.

A median of five samples as the load signal reacted too late for downloads, and was replaced by the earlier moving average.

## Dead connections

`TCP_INFO` is read once a second while data is outstanding. It separates unanswered packets from a zero window. In one run with a 2/2
partition of 14.5 s, the longest outage was 15.8 s.

## Refusals without overload

Three waits for peers counted as load: the wait for a round, the wait for a withheld batch, and calls of stalled batches in the host's
admission window. With 200 requests/s and two withholding domains, a host on a busy machine stayed at its minimum of 32 calls.

## One client far above capacity

The first guess was the managers' admission. A profile showed the client's loop sweeping its pending requests in 70% of its samples.
Each row is one run of 600,000 requests in 15 s. The client and four managers shared four cores with unrelated work, so the cluster's
capacity is not known.

| client | certified | ended by the 5 s timeout |
|---|---|---|
| Up to 200,000 pending | 349 | 92% |
| A bounded signing queue | 10,857 | 37% |
| And a window of 1.5 s of receipts while that queue overflows | 58,196 | 1.9%, but no receipt for 4 s of the load |
| And no wait for retry budget meanwhile | 71,144 | None |

## Where a flood's time goes

Ordinary hosts at f8956b5 were 48% busy before a flood, and 82% in its seconds 20 to 40, although unsolicited traffic and the excess were charged under 5%.

| part | further percent of the core |
|---|---|
| Other processes and interrupts, for 300 more received and 100 more sent messages a second | About 13 |
| Steal time, which rises with all use | 8 |
| Event loop; probes, which have their own allowance, were charged 9% | 6 |
| Compilers | 5 |
| Collector | 2 |

Receive buffers are not the cause: 1.2 MB/s arrived, which is under 1%. A new connection costs about 10 ms, half of it in the event loop, so the first 300 are 3 s of
the core. Certificate compression was 0.3% of the core in those seconds, and is off. Forcing delayed acknowledgements was not built: by the machines' segment counts, most
already travel with data.
