# States on disk

## Problem

Every copy is in the heap, a snapshot rewrites the whole state, and a restart reads it. A billion prescriptions need 32 GB of copies on a
host with one core and 4 GiB: about 21 copies of 1.5 GB, or 23 million pages and as many branches. The host executes 1,500 to 5,000 requests/s
and has a checkpoint of each copy every 3 s. Roots, proofs and chunks must not change.

At 80 bytes a node, the branches and the pages' summaries alone would take 3.7 GB. So the variant that [the first comparison](state-storage.md)
measured, with all inner hashes in memory, does not fit.

## The trie

- **The node is its own handle.** A branch's children and a page's bytes can be null. That replaced `Stub`, and a cache hit is the same pointer
  access as before. A separate handle object would have added a hop at every record; it was not built.
- **The cache only evicts.** `NodeCache` is a CLOCK queue of the loaded nodes that the store has. New nodes enter it when their checkpoint is
  written, and the nodes that they replace leave at once. Otherwise old versions would displace parts of a state that fits.
- **Nodes hold no addresses.** A read names a position and a hash, and the store finds it from its own roots. So compaction never touches the heap, and a
  read of a deleted version fails and cannot be wrong. The one node that changes its position, a page that moves up after a deletion, is copied.
- `ProofRecorder` compares hashes, because a node that is loaded again is another object. `countUnsharedBytes` still compares identity, which
  is right for memory, and omits what the cache counts.
- Exports and other scans bypass the cache.
- **Whatever a read of the state throws is kept by `ServiceCall` and thrown again** after the service has returned or thrown. Before, only
  listed exception types were, and a second attempt cleared them. The rule includes a stack overflow inside a read, because a cold cache needs a deeper stack than a warm one.

`ExecutionBenchmark`, µs a request, taken alternately on a machine with a load average of 20 to 55. The noise exceeds any difference.

| batch size | 0.3.0 | new, in the heap | new, stored and cached |
|---|---|---|---|
| 2 | 45.5, 36.5, 33.6 | 34.7, 34.4, 33.3 | 35.6, 32.6, 32.8 |
| 64 | 35.8, 35.7, 33.4, 33.7, 28.6, 35.8 | 30.0, 33.3, 49.1, 28.4, 30.2, 38.3 | 31.0, 32.7, 36.8, 37.5, 32.2, 34.7 |

## RocksDB against page files

Commit 0ac26fe7 has both behind `PageStore`, and `PageStoreTrial` selects one with `-Dstore=files`, `rocks` or `blobs`. Commit fea07510 removed RocksDB.

- **Page files:** a copy-on-write tree of records in segments; see [the format](../docs/page-store.md).
- **RocksDB 11.8.1:** one database, keyed by copy, position and hash, with a Bloom filter, single deletes, no compression, and a level multiplier of 5. It had the same
  records, a group cache of the same size and a 32 MiB block cache as well. Imports were not implemented for it.
- **BlobDB:** the same with values in blob files.

Each RocksDB variant had one configuration, which was not tuned further. A multiplier of 10 would save space and write more.

The trial had 21 copies of 140 MB (2.9 GB), 96 MiB of caches, a 448 MiB heap, a manager's JVM options and one core. It kept three versions of each copy.
Each request is a batch of its own, which overstates the hashing; 70% increment two records, and the others read one. Every answer was compared with a
model, and none was wrong. The three stores ran at the same time, and changed cores between runs, on a shared AMD EPYC machine.
Each run continued on the files that the previous one left when it halted. The cells are the last 40 to 60 s of each of three runs, at 2,000 requests/s.
CPU time and written bytes are the whole process's. The p99 values include waiting for the core.

| uniform | page files | RocksDB | BlobDB |
|---|---|---|---|
| Requests/s reached | 2,000, 2,000, 2,000 | 2,000, 1,961, 1,874 | 1,993, 1,996, 1,739 |
| CPU a request, µs | 255, 258, 253 | 377, 433, 489 | 464, 485, 572 |
| Read median, µs | 43, 46, 46 | 64, 69, 72 | 62, 66, 73 |
| Read p99, ms | 0.20, 0.22, 0.24 | 1.9, 4.3, 5.5 | 5.4, 8.1, 8.6 |
| Write median, µs | 88, 93, 93 | 129, 139, 144 | 125, 133, 145 |
| Write p99, ms | 0.48, 0.65, 0.99 | 5.5, 8.3, 8.8 | 10, 12, 12 |
| Checkpoint median / p99, ms | 24/96, 27/121, 32/93 | 75/275, 95/331, 123/366 | 114/253, 148/309, 199/672 |
| Written a request, KB | 11.5, 13.9, 11.8 | 20.6, 23.0, 30.6 | 32.0, 33.0, 39.5 |
| Written a checkpoint, with compaction, MB | 3.3, 4.0, 3.4 | 5.9, 6.7, 9.1 | 9.1, 10.5, 14.2 |
| Largest disk use / states | 1.42, 1.41, 1.42 | 1.60, 1.66, 1.66 | 1.87, 1.93, 1.88 |
| Largest resident memory, MiB | 526, 487, 494 | 684, 686, 687 | 669, 692, 657 |
| Opening all copies in a new JVM, ms | 428, 410, 623 | 366, 742, 468 | 487, 771, 727 |

| Zipf 0.99 | page files | RocksDB | BlobDB |
|---|---|---|---|
| CPU a request, µs | 213, 202, 204 | 357, 312, 324 | 368, 403, 343 |
| Read median, µs | 39, 37, 38 | 58, 51, 50 | 57, 48, 54 |
| Read p99, ms | 0.20, 0.16, 0.18 | 1.1, 0.30, 0.36 | 0.73, 0.33, 0.35 |
| Write median, µs | 77, 74, 75 | 117, 99, 99 | 111, 94, 105 |
| Write p99, ms | 0.40, 0.26, 0.26 | 4.4, 2.4, 4.3 | 4.8, 4.2, 4.2 |
| Written a request, KB | 9.0, 9.4, 9.4 | 19.0, 18.0, 16.1 | 15.2, 30.3, 13.1 |
| Largest disk use / states | 1.41, 1.41, 1.41 | 1.58, 1.60, 1.63 | 1.66, 1.80, 1.67 |

Without compaction, a checkpoint of 286 uniform requests wrote 1.25 MB to the page files, or 4.4 KB a request. Loading took 11 s, against 39 and 34 s with RocksDB's final compaction.

The machine's page cache held all files in those runs. For a cold one, a script evicted the files with `POSIX_FADV_DONTNEED` every 10 s. These are single runs at
1,500 requests/s, with four executing threads and no prefetching.

| cold: uniform; Zipf | page files | RocksDB | BlobDB |
|---|---|---|---|
| Requests/s reached | 1,513; 1,500 | 1,475; 1,508 | 1,309; 1,499 |
| CPU a request, µs | 410; 352 | 601; 496 | 699; 576 |
| Read median / p99, ms | 0.38/6.4; 0.20/6.5 | 0.58/9.0; 0.22/8.0 | 1.1/12; 0.37/9.4 |
| Write median / p99, ms | 0.80/12; 0.54/9.8 | 1.3/16; 0.72/13 | 2.3/25; 1.2/15 |
| Read from the disk a request, KB | 57; 40 | 48; 32 | 45; 29 |

## Choice

Page files. They take about 60% of RocksDB's CPU time, write half the bytes, and alone stayed under 1.5 times the states. They read a fifth more from a cold disk.
They need no native library and no thread, so the simulator can run the real store on files in memory, and deleting a copy is deleting a directory.
The price is a compactor and a crash protocol of our own.

`FilePageStoreTest` simulates a kill and a power loss before every file operation of random histories, injects errors, and recounts the live bytes. It failed, as it should,
when the sync of segments was removed. Fifteen real kills during back-to-back checkpoints each left stores that passed a scrub.

## At the real size of a copy

Eight copies of 1.5 GB were what the disk allowed. **32 GB was not run.** The caches had 320 MiB and the heap 900 MiB, of which the trial's model takes 60 MB.
The runs followed each other on the same files, for 31 minutes; ranges are over intervals of 40 to 120 s.

| run | requests/s | CPU a request, µs | read median / p99, ms | write median / p99, ms | written a request, KB | disk / states | resident, MiB |
|---|---|---|---|---|---|---|---|
| Uniform, saturated, before any compaction | 3,768 to 4,130 | 242 to 265 | 0.04 / 0.4 to 1.5 | 0.09 / 7.5 to 8.2 | 5.0 | up to 1.38 | 939 |
| The same, first passes, victims up to 60% live | 3,081 to 3,146 | 315 to 322 | 0.04 / 4.1 | 0.09 / 8.3 | 9.0 to 10.1 | 1.45 | 944 |
| Uniform, later passes, 60% | 2,000 | 364 to 479 | 0.05 / 0.3 to 4.2 | 0.10 / 4.7 to 8.3 | 20 to 23 | 1.43 | 880 |
| Zipf, cold, 60% | 1,500 | 372 to 507 | 0.2 to 0.3 / 6.1 to 8.7 | 0.5 to 0.8 / 8.5 to 14 | 9 to 23 | 1.40 | 838 |
| Uniform, one thread, while the page cache fills, 85% | 1,634 to 2,968 | 332 to 449 | 0.05 to 0.2 / 4.1 to 4.8 | 0.1 to 0.4 / 6.2 to 8.2 | 13 to 18 | 1.45 | 925 |
| **Uniform, saturated, 85%** | 3,187 to 3,500 | 285 to 311 | 0.04 / 3.2 to 4.1 | 0.09 / 8.2 | 14 to 15 | 1.46 | 928 |
| **Zipf, saturated, 85%** | 4,160 to 4,888 | 197 to 239 | 0.03 / 0.2 to 0.8 | 0.07 / 5.1 to 7.0 | 11 to 12 | 1.45 | 904 |

Opening all copies took 0.25 to 0.60 s, as it does for 160 MB (0.31 s). The final scrub verified 12 GB in 44 s.

What misses its target:

- **One core does not reach 5,000 requests/s, even with nothing else to do.** The same requests cost 59 µs on 160 MB that is cached and never written. At 1,500 requests/s
  the store and execution take about half of a core, and more when cold. The estimate from hashes and system calls was 50 µs. In a run at 2 GB the time was 36% execution and loading, 19% checkpoints,
  13% compaction and 27% garbage collection. No method has over a seventh of the Java samples; hashing has the most.
- In the cold Zipf run, the p99 of a write after warm-up was 8.5 and 10.4 ms with 12 GB, and 5.1 and 6.2 ms with 2 GB: 1.7 times. For reads it was 1.6 and 1.9 times. That is without prefetching, and
  without the 200 ms that a client waits for the log.
- The bound on disk use is relative to the live records, which include old versions. Eight copies of 94 MB at 3,500 requests/s reached 1.56 times their states, and three of 300 MB 1.51.

## Tuning, and wrong guesses

| levels in a group (14 copies of 150 MB, uniform, 4,000 requests/s, one run) | 2 | 3 | **4** |
|---|---|---|---|
| CPU a request before compaction; with it, µs | 212; 236 | 199; 216 | 192; 219 |
| Written a request before compaction, KB | 3.3 | 3.5 | 3.7 |

Smaller groups were expected to write much less. They hardly do, and four levels need the fewest reads.

| victims are at most this live (8 copies of 94 MB, uniform, one run) | 60% | **85%** | 100% |
|---|---|---|---|
| Written a request, KB | 12.2 | 10.6 | 9.9 |

Choosing only the emptiest segments was expected to write least. But every pass rewrites most groups, and small passes come more often: at 12 GB, 60% wrote 21 KB and 85% wrote 14.
The first passes hid this, because the initial segments were still nearly full. 85% was kept over 100% so that a pass skips segments that nothing has changed.

The first version took 300 to 340 µs at 2 GB and reached 1.65 times the states, no better than RocksDB. A race between a checkpoint and the compactor started passes on
copies that had no garbage, which more than doubled the writes. It also allocated 160 KB a request, mostly buffer wrappers, and its group cache was an access-ordered `LinkedHashMap`.
Fixing all three gave 190 to 235 µs; they were not measured separately.

A version every 15 s in place of 3 s took 133 µs against 160, and wrote 5.7 KB against 8.5 (Zipf, 750 MB, one run each).

## Transfers

`StateImporter` takes chunks in any order. With a version in the store it lists the differing subtrees instead, 256 to a request here. Single runs:

| state | import of all chunks | export of all chunks | changed records | fetched | replies | written | both sides' time |
|---|---|---|---|---|---|---|---|
| 100 MB | 1.9 s | 1.7 s | 500 | 1.7 MB | 9 | 1.4 MB | 0.3 s |
| | | | 12,500 | 23 MB | 95 | 21 MB | 0.9 s |
| 600 MB | 3.9 s | 2.0 s | 3,000 | 9.9 MB | 35 | 8.8 MB | 1.0 s |
| | | | 75,000 | 138 MB | 416 | 131 MB | 2.9 s |

## Proofs for a receiver that keeps its nodes

The prescription service with 333,000 prescriptions (81 MB), 70% `authorize` and 30% `get`. The receiver started with nothing, and its header matched at every height.
The cells are the mean proof bytes a request since the start of a `ProofStream`, without the batch.

| keys, batch size | first batch | 1,024 requests | 4,096 | 16,384 | 131,072 | independent proofs |
|---|---|---|---|---|---|---|
| Zipf, 4 | 4,540 | 2,320 | 1,988 | 1,564 | 626 | 5,513 |
| Uniform, 4 | 7,339 | 2,847 | 2,565 | 2,049 | 674 | 5,530 |
| Zipf, 32 | 3,669 | 2,307 | 1,983 | 1,546 | 613 | 4,745 |
| Uniform, 32 | 3,629 | 2,852 | 2,572 | 2,051 | 663 | 4,899 |

The target of 3 KB holds over the first thousand requests, and not for the first batch. A request touches two or three pages, and a page's hash covers all its bytes,
so only another state format could send less.

[Copies in the page store](stored-copies.md) continues with the managers.
