# CPU time in the simulator

## Problem

On 400 one-core machines, e8d1dc4 failed 76% of requests under `withhold-replies` and 67% under `flood`, and a 2 s pause of two standbys put their
domain into purgatory. The simulator passed all three, because its events took no time and it delivered messages in order of arrival.

## Options

| option | verdict |
|---|---|
| Charge the measured time of each event | Not built. Runs would not repeat, and the fake signatures cost nothing. |
| Annotate the cores with costs | Not built. It puts test code in the product. |
| Charge what the runtime can count: messages, bytes, verifications and committed bytes | Chosen. It needs four constants, and misses execution, hashing, TLS and compilation. |

A bare round on 40 one-core machines gave 110 µs a message and 7 ns a byte. A verification took 30 to 47 µs, and a committed vote about 5 µs.
400 hosts do not fit in one simulation, so a factor slows the hosts of a small cluster until its busiest is as busy as a real validator (63%).

## Results

One seed each, 13 domains of which 4 attack, 32 objects and about 380 requests/s:

    bin/cordon-simulator attack --hosts-per-domain 4 --copies 8 --duration-ms 15000 \
        --hostile-members 1,2,3,4 --cpu-slowdown 7 --behaviors none,withhold-replies
    bin/cordon-simulator attack --hosts-per-domain 4 --copies 8 --duration-ms 15000 \
        --hostile-members 1,2,2,3 --cpu-slowdown 6 --behaviors none,flood

"Old" is the protocol and adversary of 26c57c2, with the simulator of baf1687 and the steady load of 94ef169. "New" is 59d8ce8, with its own adversary.
The load runs until every object serves, so a collapsed run has more requests.

| run | failed requests | median, ms | commits/s | busiest host |
|---|---|---|---|---|
| Old, factor 7, no attack | 0 | 226 | 20 | 78% |
| Old, `withhold-replies` | 2,678 of 9,956 | 932 | 9 | 91% |
| New, factor 7, no attack | 0 | 214 | 20 | 75% |
| New, `withhold-replies` | 53 of 7,430, all sent in the first second | 307 | 20 | 84% |
| Old, factor 6, no attack | 0 | 208 | 20 | 67% |
| Old, `flood` | 15,444 of 23,360 | | 2 | 87% |
| New, factor 6, no attack | 0 | 196 | 20 | 64% |
| New, `flood` | 0 | 1,083 | 8 | 87% |

The old flood matches the machines (66% against 67%, 2 rounds a second against 2 to 3). The old withholding is milder than on them (27% against 76%).
The model overstates a flood on the new design: the minimum quotas of a block do not shrink with the cluster, and one host of a domain witnesses every object.

## The pause failure

The real domain that entered purgatory had slow machines. With equal machines the round interval leaves everyone 40% idle, so a backlog clears quickly. Giving
one domain a larger factor reproduces the failure. The table counts the seeds, of ten, in which that domain entered purgatory:

    bin/cordon-simulator attack --behaviors none --hosts-per-domain 3 --cpu-slowdown 8 \
        --duration-ms 12000 --seeds 10 --interruption pause_slow_standbys

| protocol | 2 times slower | 2.5 times slower |
|---|---|---|
| Old, without the pause | 0 | 4 |
| Old | 1 | 10 |
| b68906ae | 0 | 7 |
| 51d702fc, which lets a domain with committed blocks lag by two timeouts | Not run | 1 |

The old runs had an equivalent patch. They were not traced, so they do not show how much the dropped blocks contribute. In one traced run of the new
protocol, the domain lagged by 0.7 s before the pause, and had no block committed in the 1.3 s after it.

## What failed

- **With equal machines the pause failure did not reproduce.** The old protocol sanctioned nobody with 40 single-host domains at factor 3, with 13 at factor 10, or with two standbys
  paused in 13 domains at factor 7 and in 40 at factor 3 (`--interruption pause` and `pause_standbys`). The model has no
  connection that times out or is redialled. The dropped blocks themselves have [their own test](pause-recovery.md).
- The first runs showed no harm from withholding at any rate. The workload idled for 3 s after every 200 requests, which capped it near 100 a second.
- 117 hosts under the old withholding attack exhausted a heap of 8 GiB.
