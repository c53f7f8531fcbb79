# One size limit for all blocks

## Problem

With no request data in the log, extensions and the limit that grew with slow rounds could go. The hope was that small blocks would also make the budget for
backlogs, and the holding queries, unnecessary.

**That guess was wrong.** The fixed limit is the sum of all record quotas: 22,917 bytes for the reference deployment, where the regular size had been 8,366.

## Results

`WithheldBacklogTest`: 13 of 40 domains withhold full blocks, virtual time, one seed. Cells are the longest time without a commit.

| version | shown to 1 | to 13 | to 14, released at once |
|---|---|---|---|
| Fixed limit; a budget of two blocks for each author | 44 ms | 288 ms | 1,608 ms |
| A budget of one block | 58 ms | 174 ms | 1,918 ms |
| No effective budget (1,000 blocks) | Over 30 s (stopped) | 500 ms | 1,748 ms |
| Two blocks; servers allow fetches of 384 KiB/s, not 192, and twice the burst | | 104 ms | 900 ms |
| They allow 20 full blocks a second, burst 100 | 42 ms | 102 ms | 64 ms |
| **They allow one block a commit and ten a second** | 40 ms | 24 ms | 24 ms |

So the budget stays. The stalls came from the servers' allowance, which had been chosen in bytes for smaller blocks. A trace showed many requests answered with one
block or not at all: a validator needs f withheld blocks a round from about f holders, so the allowance must follow the rounds.

The price is that a hostile domain can make a validator serve about 700 KB/s at 17 rounds a second, where it was 197 KB/s. That was not measured on real machines.

The quota for suspended blocks fell from 16 to 5 MiB a domain, in proportion to the largest block. It changed none of the stalls above.
