# A cheaper copy

## Problem

With 2f + 2 copies, a host executes four times the requests. The targets were 55 µs of processor time a request at 1,400
requests/s, and 35 µs at 7,000, against an estimated limit of 9. **Both are missed:** a copy now takes up to 98 and 65 µs.

## Method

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

## What stands in the way

- The profile is flat and bound by cache misses: no function has over 5%. A write touches a path and its siblings in nodes of 88
  bytes, the collector copies them twice, and the version writer reads them again. Only groups as flat arrays, from the lookup to the
  disk, would remove that. This was not built.
- About 60% of compaction is reading and writing files.
- At 1,400 requests/s, two syncs, a signature and the hand-offs of each round take 20 µs a request, and execution is a third slower,
  because each round starts with cold caches.
- A local read still verifies SHA-256. A CRC would save at most 4%, and would not detect a valid record at a wrong address.
