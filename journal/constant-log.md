# A log whose work is constant

## Problem

At 40be32fa, on 400 one-core machines, a round took 31 ms and a request waited 134 ms for its order. Under `mixed` the log fell to
8 rounds a second for 10 s, and stayed at 17, although the median validator was only 63% busy.

## Questions for 400 machines

1. What does a round cost a validator, with and without `mixed`, and what sets the interval: its processor, or timeouts?
2. Why are correct domains demoted?
3. Why does the last replacement under `silent` take 14 s, and what saturates first in a ramp?
