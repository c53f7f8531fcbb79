# The cost of a state transfer

## Problem

On 400 machines a 100 MB transfer took about 3 s alone, and 3 to 20 s after the loss of six domains. The guess was that encoding,
hashing and copies were the cost. They are under a third of it even on loopback.

## Where the time goes

A profile of five transfers between nine managers, each pinned to one core of a 32-core virtual machine, on loopback. One
run; the figures are for one transfer, sources and receiver together.

| part | ms of CPU |
|---|---|
| Young collections; two thirds are copies into pages that were never touched | 320 |
| Writing to the page cache, and syncs | 180 |
| Sockets and TLS | about 150 |
| SHA-256 | 90 |
| Decoding and its checks | 80 |
| Other copies | 90 |

One-core machines add two costs, which Cordon does not control. With 15 to 30 MB/s in and about as much out:

| part | measured |
|---|---|
| The network tunnel's processes | 20 to 27% of the core, on three hosts |
| The first touch of a page, which the hypervisor serves | 2 to 8 ms for each MB that a collection copied, on three hosts |

A host there saturates at about 20 MB/s in each direction beside its requests, so one transfer costs the cluster 3 to 4 s of CPU,
and the fastest took 2.4 s. The gain had to come from starting fewer transfers, earlier; see
[placement.md](placement.md).

## Changes

| change | measure, for 100 MB | before | after |
|---|---|---|---|
| Chunks encoded into a buffer of the exact size | Export, three alternating runs | 69 to 79 ms; 424 MB allocated | 24 to 44 ms; 105 MB |
| A page's path checked at its first and last key, a word at a time | Verification, the same runs | 195 to 228 ms; 218 MB | 157 to 163 ms; 138 MB |
| The log writer reuses a buffer of up to 5 MiB | Allocation, by count | 100 MB | 0 |
| Two chunks in flight for each of six sources, not four | Not isolated. It halves the data that a host's other messages can wait behind. | | |
| Spares at 20 MB/s, not 5 | Time to build one on a one-core machine | 20 s | About 7 s |
| Priorities among a host's downloads; moves are paced like spares | Unit test only | | |

The transfers of one trial with two of 13 domains lost took 4.5 to 6.9 s before all this (2.4 s for one placed later), and 2.8 to 9.7 s with
these changes but without early spares. No gain is visible at that level.

## Tried or considered without gain

| option | result |
|---|---|
| Compression | Prescriptions are mostly hashes and random ids. LZ4 gave 1.37x for 2 ms per MB, and zstd 1.5x for 4 ms. That is about what the tunnel would save. |
| Transparent huge pages | No clear difference in two runs with half of the hosts each; 15 to 50 MiB more resident memory |
| Pages that stay inside the received chunk, or off the heap | Not built. Either avoids the collector's copy, but not the first touch. Writes would leave holes in the chunks, and freeing native pages needs a reference object for each of 700,000. |
| Touching room for one more state in advance | Not built. It costs 115 MiB of a resident budget that has no room left. |
| Parsing a reply without a copy | Not built. It saves about 10 ms, and a padded frame would stay in memory for a small chunk. |
