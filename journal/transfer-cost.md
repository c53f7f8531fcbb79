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
| Touching room for one more state in advance | Built later, for hosts whose resident budget has room; see below. |
| Parsing a reply without a copy | Not built. It saves about 10 ms, and a padded frame would stay in memory for a small chunk. |

## The receiver on 400 machines

When 13 domains went silent, hosts were saturated at 10 MB/s. A regression over the ordinary hosts' 2 s samples of three trials at f8956b5 gave about
25 ms for each MB at the receiver, and 6 at a source. So sending stored chunks, which was the plan, could gain little: encoding was too small to show.

| receiver's part | ms a MB | floor |
|---|---|---|
| Tunnel, interrupts and their steal time | 7 | 7 |
| Event loop: sockets, TLS, copies | 4 | About 1 |
| Verification | 1.3 | 0.9, for SHA-256 |
| Young collections, mostly the first touch of pages | 4 | About 1 |
| Concurrent marking, which each download started | 2 to 3 | 0 |
| Snapshot writer, mostly the first touch of the page cache | 4.7 | 0.6 |
| Steal time that goes with the disk and fresh pages | 2 | |

The floor is thus about 1 s for 100 MB, or 2 s beside a host's requests.

| change | measure | before | after |
|---|---|---|---|
| Durable snapshot records leave the page cache (`PageCache`) | Snapshot writer, ms a MB | 3.6 | 1.4 |
| Resident heap for the next transfers (`HeapReserve`); downloads start no marking | Collector pauses, ms a MB | 6.7 | 1.8 |

Each figure is the difference between samples with more than 8 MB/s and with no download, in one `silent` trial at f8956b5 and one at 36b9fddf, on different
machines. The two changes of the second row were not separated, and the later trial also started fewer transfers. Under `mixed`, which exhausts the reserve, pauses took 3.7 ms a MB.

**The costs.** An ordinary host is resident with about 1,420 MiB from the start, where the mean was 1,230. A restart reads its snapshots from the disk; that was not timed.
Touching the first 512 MiB before the start took 4 to 15 s, so a background thread does it. At first its arrays stayed until the next marking cycle, because a promoted
list still referred to them, and 10 of 279 hosts exceeded 1.5 GiB. The references are now cleared.

## Pacing

- A download that its own host had slowed below two chunks a second counted as abandoned by its sources, and began again. Waiting downloads now renew their pins without
  data, and only a period in which all sources were asked counts.
- The three rate steps gave an urgent download 80 MB/s until the host was 200 ms late, which these machines never reach. The rate now falls continuously. Its
  floor stays at 20 MB/s for P4, so on a host that a flood has saturated, a transfer still competes with requests.
- Under `mixed`, correct hosts deleted 2,587 unfinished downloads. A download lost its precedence after 200 ms without a chunk, and to any better-ranked candidate. It now
  keeps it through gaps of 1 s, and within its priority once it is a quarter complete. The gain was not measured by itself.
- In the next `mixed` trial, P4 was still violated 14 times. Five late hosts received 5 to 12 MB/s and completed a state every 10 to 25 s, while wide attempts put
  30 or more candidates on one object's sources. By reading, the candidate for a group's second vacancy also waits behind later first candidates. A change for
  that was dropped, because its test passed without it.
