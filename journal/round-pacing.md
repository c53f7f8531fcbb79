# Round pacing

## Problem

The default interval of 20 ms collapsed 400 one-core machines, and so did 30 ms. The fastest Q validators set the pace, the
others fell behind, their standbys deposed them, and their domains were convicted as silent. Operators had to find an interval
of 60 to 80 ms themselves. An election timeout of 1.4 s hid the takeovers, and missed the failover target of 500 ms.

## Options

| signal | verdict |
|---|---|
| A multiple of the time from the own block to a quorum | Needs no message, but distance and slow disks would lengthen rounds with no benefit. Not built. |
| The share of late blocks in the DAG | Hostile domains control it. Not built. |
| The machine's CPU use | In a small cluster it measures requests, which longer rounds only delay. Not built. |
| The event loop's time on a processor and in the run queue, for each round | **Chosen.** It includes the network tunnel's and the compiler's interference. |

Each validator requests an interval, and all use the (f + 1)-th longest. That alone left the slowest machines at 100%, and
some were convicted, so a validator above 85% now adds up to a half. Hostile domains can add the same half.

## Results

The *development cluster* has 40 domains of 5 hosts. Each first standby is alone on a one-core machine, and the other four
hosts share four cores. It has 300 objects of 3 MB. Each row is one run.

| change | before | after |
|---|---|---|
| Adaptive interval, default parameters | Collapse at 30 ms (400 machines) | 20,000 requests/s without a failure; the interval falls from 100 ms on cold JVMs to about 60 ms after two minutes |
| Election timeout of 200 ms instead of 1.4 s | | About one needless takeover a minute for each one-core validator, so it became 275 ms |
| Anchors may fall to f + 1 instead of Q, under a flood from 12 domains | 2 late commits a second, median 1.1 to 1.3 s | 0.5 a second, median 0.8 to 0.9 s |

With at least Q anchors, 12 hostile domains and two slow correct ones made nearly every round wait for its timeout. The measured
variant also drew the first anchor from those f + 1. That was not kept: 13 of 14 could be hostile, and the indirect rule would
then need dozens of rounds to reach a correct one. The first anchor is still drawn from the best Q.

## Wrong guesses

- The first runs measured the wrong hosts: a cold start had put 31 of 40 validators on the four-core machines.

## Open

Under a flood, validators request about 190 ms, above the limit of 100 ms. A higher limit was not tried, because the round
timeout grows with the interval.
