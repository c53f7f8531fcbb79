# A cheaper copy

## Problem

With 2f + 2 copies, a host executes four times the requests. The targets were 55 µs of processor time a request at 1,400
requests/s, and 35 µs at 7,000, against an estimated limit of 9. **Both are missed.** A first step reached 98 and 65 µs. A
[second](#second-step-groups-in-arrays) saved about 15% more at 7,000 requests/s, and little at 1,400.

## First step: method

`CopyTrial` runs two shards of 15 objects, with 3 GB of prescriptions, on one core with a manager's JVM options. The states were
aged by 1.7 million requests, and 24 s were measured. It omits sockets, votes, the feed, change files and the compilers, and all files are cached.
The machine's load average was 25 to 58, so compared builds always ran at the same time.

| µs a request, three runs | 1,400 requests/s | 7,000 requests/s |
|---|---|---|
| Before: fafbf8f9 with revision 3 | 147, 149, 147 | 107, 107, 108 |
| After: a698d450 | 95, 98, 93 | 64, 65, 62 |
| After, with prescriptions that revision 3 stored (one run) | 129 | 94 |
| After, with 200 objects a shard (one run) | 119 | 73 |

Revisions 3 and 4 gave the same checksum of results. Resident memory stayed below 800 MiB. The files peaked at 1.49 times the states,
and at 1.55 with 200 objects a shard.

| part, first run | before, 1,400 | after, 1,400 | before, 7,000 | after, 7,000 |
|---|---|---|---|---|
| Execution and tags | 71 | 47 | 56 | 35 |
| Writing versions | 19 | 9 | 17 | 7 |
| Garbage collection | 19 | 7 | 16 | 8 |
| Compaction | 17 | 11 | 13 | 8 |
| Write-ahead log | 14 | 13 | 3 | 3 |
| Parsing, signing and hand-offs | 8 | 7 | 2 | 3 |

Compaction is understated: after 2.6 million further requests it took 11 µs at 7,000 requests/s, and the total was 73.

## Each change by itself

These are single pairs of runs at 7,000 requests/s. A difference below 2 µs is noise.

| change | µs a request |
|---|---|
| Claims next to their prescription (fafbf8f9) | 95 to 62 without compaction; these two ran a few minutes apart |
| The results of one period together (4787131a) | Execution 41.0 to 37.2, versions 8.6 to 7.5. About 1 at 1,400 requests/s. |
| Reading the sibling's summary during a lookup, and a codec without locks (a78fc8c4) | Execution 36.9 to 34.1 |
| Releasing a version from what its successor replaced (1ea08b7c) | Versions 8.5 to 5.5 |
| Reading a record from its last address (4d7c3433) | Execution 36.8 to 33.4, versions 5.8 to 6.3 |
| Not kept: a version every 12 s in place of 4 | No gain; 18% fewer written bytes |
| Not kept: compacting segments up to 78% live, or up to the mean, in place of 85% | Compaction 10.7 and 13.2 against 11.2, and a higher peak on disk |
| Not kept: a group cache of 260 MiB in place of 115 | A third fewer reads, and no gain: a hit costs about as much as a cached `pread` |
| Not kept: `MaxTenuringThreshold=0` | Collection 11.1 to 7.6, and no gain at 1,400 requests/s. It would promote all of a manager's short-lived data, which this trial lacks. |
| Not kept: a young generation of 128 MiB | No gain |

Adjacency is a convention in the key's bytes, and not a method of `ServiceContext`. So the service process, exports, the
preload and every test's context needed no change. Keys are not stored, so an old prescription keeps its layout.

## Wrong guesses

- I expected the stored results to be half of the collector's work. Keeping them together did not reduce it.
- My first release of versions reversed the order in which trees are released, and freed records twice. The property test of
  exact live bytes found it: a staged subtree must go before the versions that contain its position.
- Compaction's time for a request varied from 2 to 30 µs with the number of passes in a run. The trial now multiplies the cost of a
  reclaimed byte by the growth for a request.

## Second step: groups in arrays

The hashes and the files' formats are unchanged. In a stored state, a group's four levels are now one `PackedGroup`: the record that it
was read from, an array of its branches' summaries, and nodes only for changed children. States from proofs keep the pointer form, so
evidence is verified by the same code as before.

`CopyTrial` first regained its predecessor's checks: every answer against a hash map, a scrub, concurrent compaction and percentiles.
It also starts collections as a manager does. Its figures therefore do not compare with those above.

**The machine's speed varied by a factor of two within minutes.** One build took 28 and 46 µs in two runs with equal settings, at load
averages of 20 to 180. Only two builds on the same core at the same time agreed within 1 µs.

These runs had 1 million requests of aging and 30 measured seconds, on separate cores at the same time, and changed cores between the runs.
Every answer matched the model. Compaction and its syncs are counted over the whole run.

| µs a request, three runs | 1,400 requests/s | 7,000 requests/s |
|---|---|---|
| Before: 0420083f, with the final trial | 80.7, 75.2, 86.1 | 66.0, 56.4, 49.2 |
| After: cc381c83 | 80.4, 73.8, 77.4 | 50.5, 47.3, 52.2 |

At 1,400 requests/s only the later build had a compaction pass within the measured seconds, which slows its execution. An earlier set had
the same pattern, and charged that pass's syncs (5 to 7 µs) to those seconds: 69.8, 78.3, 98.7 against 71.1, 76.8, 84.2, and 48.4, 62.1, 69.2
against 40.3, 42.1, 54.0. One pair on the same core without compaction gave 58.3 against 53.0, and 31.7 against 28.4.

| part, mean of the three | before, 1,400 | after, 1,400 | before, 7,000 | after, 7,000 |
|---|---|---|---|---|
| Execution and tags | 38.5 | 39.1 | 29.3 | 29.2 |
| Writing versions | 8.5 | 6.8 | 6.6 | 4.2 |
| Garbage collection | 6.6 | 5.5 | 9.3 | 6.1 |
| Compaction, and the page files' syncs | 9.2 | 6.3 | 6.7 | 4.8 |
| Write-ahead log | 11.2 | 12.3 | 2.8 | 3.0 |
| Parsing, signing and hand-offs | 5.9 | 6.2 | 2.0 | 2.3 |

With 75 paced seconds at 7,000 requests/s, resident memory peaked at 851 MiB before and 832 after. The unpaced aging outruns the collection
trigger, and reached 1,176 and 1,392 MiB: the new build promotes about a third more bytes, in fewer objects. With the files evicted every 5 s, one
pair took 128 and 107 µs at 1,400 requests/s. States of 30 MB, which stay in the heap, took 17.6 µs with both builds at 11,000 requests/s.

### Each change by itself

Pairs on one core at 7,000 requests/s. Rows with *small* used 300 MB, so that many passes ran; the others had no compaction.

| change | µs a request, before | after |
|---|---|---|
| Groups in arrays, and a batch's records in `LoadedNodes` (31abfec3, without its retention) | 43.5, 48.4, 44.3 | 42.0, 44.3, 38.9 |
| Aligned writes of 256 KiB, compaction without maps, and pages without copies (f43466c7, 41f1a058); small | 39.6, 45.7, 38.0 | 34.3, 40.3, 34.6 |
| A successor overwrites its group in `GroupCache`. Reads fall from 1.31 to 1.07 a request, which matters when files are not cached. | 42.7, 42.3, 45.3 | 43.6, 41.7, 45.0 |
| Segments for short-lived records. The files grew by 0.15 times the states in place of 0.17; the gain in compaction was not isolated. | 46.3, 43.1, 27.7 | 46.1, 43.3, 28.0 |
| A busy host compacts at 2.2 times its states (6ef74109); small, one pair. Compaction and syncs take 1.3 µs in place of 4.2, and the files peak at 2.26 in place of 1.58. Only the first run had a pass in its measured seconds. | 39.6 | 31.2 |

A ramp on 400 machines failed when all hosts began to compact. The last change postpones that until writes have added a further 0.8 times the states,
so a short ramp shows more than its lasting gain. Its effect on a host whose files exceed the kernel's cache was not measured.

### Not kept

| option | result |
|---|---|
| Every group above 16 KiB stays on the heap (31abfec3) | **My main wrong guess.** Short runs gave 57 to 50 µs. With the manager's collections, marking and mixed collections took 9 to 10 µs against 5, and the total was about a tenth worse. |
| Remembered key hashes, a hash map of writes, a reused merge buffer, and loading a batch's callers first | 24.6 against 24.7 µs of execution, although the profile gave these functions 2 µs |
| A group cache of 230 MiB | A tenth fewer reads, and no gain, also with eviction |
| `MaxTenuringThreshold=0`; prefetching further ahead of allocations | No gain |
| A young generation of 6 MiB | Execution falls by 12%, which shows what allocation costs, but collection doubles |
| The JVM's default inlining and trap limits | 41.7 against 35.0 µs in one pair on different cores. They lengthen a start, so the options stay. |
| `O_DIRECT` for the write-ahead log | 110 to 134 µs of processor time a sync, against 138 to 203, in a C program. The seal would need a second write. |
| `POSIX_FADV_RANDOM`, with 60% of a file cached | 13 to 16 µs a read, against 10 to 11 |
| Writes of 2 MiB | 3 to 4 ns a byte, against 0.2 to 0.3 for 256 KiB and 0.4 to 0.5 unaligned |
| One sync a round | A batch must be durable before its vote, and a header's digest before its signature. Letting the second sync also vouch for later batches saved no sync in the simulator. |
| No version for batches without writes | Not built. Every request stores a result, and an idle shard already writes no version. |

### Loading a state

`ImportTrial` loads a state file of 1.5 GB on one core. A profile gave 37% to reading it, because each chunk read the evicted header again,
and 14% to a write for each staged group. Both are fixed (41f1a058), but **the gain is about a tenth, and within the noise.** The main thread took 6.1, 5.1, 6.0, 4.8,
5.7 and 5.9 s a GB before, and 5.6, 3.0, 5.0, 5.3, 5.9 and 4.3 after, in alternating or concurrent runs. SHA-256 needs about 0.7, and the compilers add about 2 s a start.
Reading the file through the kernel's cache is still the largest part. Keeping it open, and `O_DIRECT`, were no faster in one run each.

## What stands in the way

- **Execution did not get cheaper.** Arrays save pointers, but a write copies 1 KB for each group, and a loaded group still takes 15 hashes. The
  profile is flat: SHA-256 has 17% of all time, `pread` 7%, and no other function 3%. A request allocates 14 KB at 7,000 requests/s.
- Every height has an immutable state, so changed records live on the heap until their version. The prototype that took 29 µs changed one array in place, and had no versions.
- A write of 200 bytes to a cold key still rewrites a page and two groups, and compaction copies about two bytes for each that it frees.
- At 1,400 requests/s, two syncs, a signature and the hand-offs take 18 µs a request. With rounds of 14 ms they take 50.
- A local read still verifies SHA-256. A CRC would save at most 4%, and would not detect a valid record at a wrong address.
