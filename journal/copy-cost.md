# The CPU cost of a copy on disk

## Problem

The [page store](page-store.md) raised a reference host from 35 to 59% busy, and the main job [failed requests](log-under-flood.md). A killed manager ended in purgatory.
The targets were 50 µs of CPU a request, 12,000 requests/s on one hot object, and serving 3 s after a kill. **The first and the last are missed.**

## Roofline

An estimate, for batches of five, in which 70% of the requests change two records.

| part | µs a request |
|---|---|
| Reading and verifying 1.7 pages and their groups | 8 |
| Hashing 2.4 pages and about 30 branches | 5 |
| The service, the result and the change chain | 4 |
| Appending 3.4 KB, at 1 µs a KB | 3 |
| Compaction: 6 KB read and written | 9 |
| Sum | 29 |

It omits cache and TLB misses, and that was my main wrong guess. On this virtual machine, one probe of a 20 MB hash table took about 0.7 µs, as long as
hashing a page. SHA-256 had 6% of a profile's samples, and no method had more.

## Measurements

`PageStoreTrial` now has the reference host's shape: 21 copies of 100 MB, 1,430 requests/s in batches of five, and a version of each copy every 10 s. It ran on one core
of a shared AMD EPYC machine, with all files in the kernel's cache, and checks every answer. The builds ran at the same time and changed cores between three runs.
The cells are µs a request in the second 50 s.

| | total | execution | versions | compaction | collector | resident MiB |
|---|---|---|---|---|---|---|
| 9db95b8d | 186, 186, 192 | 61 to 63 | 40 to 41 | 31 to 37 | 46 to 49 | 971 |
| 28a243da | 134, 137, 148 | 64 to 71 | 25 to 28 | 16 to 17 | 21 to 23 | 733 |
| **With transparent huge pages** | 116, 119, 134 | 56 to 60 | 21 to 23 | 12 to 20 | 18 to 20 | 756 |
| And a young generation of 128 MiB | 114, 126, 129 | 56 to 60 | 20 to 23 | 13 to 17 | 16 to 20 | 857 |

The new builds' syncs take 2 to 4 µs more on other threads, which the totals include. The gains below are read from the threads' times, not from separate builds.

| change | gain |
|---|---|
| Nodes below depth 12 leave the heap after about one batch, and groups are cached in a ring of large arrays | About 25 µs of collection |
| Compaction reads 32 KiB blocks, and its steps grow with the host's data. A 10 MB copy synced after every 300 records. | About 17 µs |
| A commit syncs its files at once, and writes no empty manifest first | Two rounds of syncs, where a new store took six or more. Versions cost 14 µs less, partly through the larger group cache. |
| `HeapReserve` is deleted | It kept up to 256 MiB resident for states that are no longer in the heap. The kernel's cache gets them. Not measured. |
| Compaction aims at 1.44 times the states, not 1.3 times the live records | Disk use of 1.44 to 1.45 times, against 1.46. The managers' soak that reached 1.54 was not repeated. |

## One hot object

The first change was a regression here, which only this second benchmark showed. One copy of 100 MB got batches of 64 and a version each second.

| saturated requests/s, in pairs | 9db95b8d | new |
|---|---|---|
| No state stays in the cache | 20,071, 17,554, 17,031 | 12,751, 7,735, 12,534 |
| **A state stays if it fits its share of the host's writes** | 14,975, 15,561, 13,441 | 17,777, 15,095, 13,451 |

Such a single copy, which is rewritten every few seconds, takes 2.5 to 2.7 times its size on disk, and took 2.9 to 3.2.

## 32 GB

One run at fec932b8 of the same trial, with three executing threads, and the files evicted from the kernel's cache every 10 s. Ranges are over four intervals of 20 s.
The large store was new, so it did not compact yet.

| states | CPU a request, µs | a batch's median; p99, ms | a version's median, ms | resident MiB | opening, ms |
|---|---|---|---|---|---|
| 2.1 GB | 214 to 254 | 1.8 to 2.2; 13 to 20 | 89 to 193 | 863 | 377 |
| 32 GB | 312 to 329 | 2.8 to 3.1; 19 to 23 | 395 to 402 | 881 | 386 |

The mean p99 is 1.2 times that of 2.1 GB. But the one thread that writes versions was busy for 84% of the time, so a slower disk would limit the host there.

## Restarts

A follower on one core was a member of 21 objects with 190 MB, at 1,430 requests/s, in four domains of two hosts. The build was that of 3671b26f, with the ahead-of-time cache.
In its first 8 s, C1 took 2.5 s, the replay 2.2 s, the main thread 1.0 s and the event loop 0.9 s. The table has two starts each from that disk, without peers.

| options | first event, s | 2,431 batches replayed, s | C1, s |
|---|---|---|---|
| `AOTCompileEagerly` | 3.6, 3.4 | 7.4, 7.7 | 3.0 |
| The same, C1 at nice 5 | 3.2, 3.5 | 9.5, not reached | |
| The same, C1 at nice 10 | 4.5, 4.5 | Not reached | |
| **No eager compilation** | 2.6, 2.6 | 5.3, 6.0 | 1.1 |
| And AWS-LC's SHA-256, which is slower later | 2.8, 2.5 | 5.4, 5.0 | 1.1 |
| No trained profiles | 2.8, 2.9 | 6.1, 6.7 | 1.3 |
| No cache | 5.0, 4.3 | 9.0, 8.2 | 1.6 |

Under load, one kill with eager compilation ended in purgatory. Three without it got no sanction: the feed resumed after 2.7 to 3.3 s, and every copy served after
7.8, 10.0 and 9.6 s. That cluster had no spare domain, so displacement was not tested. The price is [a slower first flood](aot-cache.md).
Serving within 3 s would need almost no replay, and so versions several times as often.

## Interrupted downloads

An import saves what it has as an ordinary version, with empty subtrees for the rest. The next import takes that as its base, whatever its own root is.
So resuming needed no format and no message. A list of received chunks would be valid for one root only.

## Not adopted

| option | reason |
|---|---|
| `POSIX_FADV_RANDOM` | With 80% of a file cached, it halved the bytes read, but saved only 2.7 of 15 µs a read. The JDK does not expose the descriptor. |
| Memory-mapped files | Not built. A page fault delays every safepoint, and the mapped files count as resident. |
| Prefetching a batch | Not built, and its unused method is deleted. It calls the service twice, and CPU is the limit. A read blocks one of at least three workers. |
| Records that hold only a page's changes | Not built. A write of 200 bytes still appends 2.4 KB, so this is the largest remaining gain: most of versions and compaction. |
