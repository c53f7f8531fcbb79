# Copies in the page store

## Problem

The [page store](page-store.md) existed, and managers still held every copy in the heap. Twenty copies of 100 million prescriptions did not fit 400 hosts of 4 GiB.

## Decisions

| question | choice | rejected, without being built |
|---|---|---|
| Which states are written | The newest checkpoint, after 256 KiB of log. The snapshot is then only a record that names a version. | The oldest listed checkpoint, as before: while nothing settles, nothing would leave the heap. Every checkpoint: about three times the syncs at 2,000 requests/s. |
| Threads | One writes for all copies, and one compacts | One for each copy: a copyset's checkpoints coincide, and would take the core from the event loop |
| The simulator | Runs the real store on files in memory, with a 64 KiB cache, so that its tests evict and read | A store of maps, which would test neither crashes nor damage |
| Copies that do not fit | Every copy is open. Only an incomplete one resigns, for disk space. | Unloading and yielding, which were deleted with their tests |

The first write queue returned to the event loop after each task. A download of 20 chunks on a host with a delay of 250 ms then missed its 1.5 s. The queue now takes all waiting tasks.
Doubling the segment size within every large transaction broke the bound on disk use for small stores, so only imports use large segments.

## Returning and damaged copies

A new copy hard-links the segments of the host's older one, and asks for the subtrees that differ. Damage takes the same path under a new replica id, with the
positions that a scrub found.

- One store for all copies of an object needs no links. But an import excludes other writes, and the older copy may be a source that has to keep executing.
- Copying the equal subtrees locally would double the disk use when a whole host returns.
- Overwriting a damaged page in place would keep the id. It cannot repair a group, whose addresses no peer has.
- Peers serve no history to a host in purgatory, and its copy is deleted at the release. Keeping only the pages for ten minutes left the rules for deletion as they were.
- A host whose reads failed completed one copy after another, because the import's root was still in the group cache. An import now ends with an uncached read.

## Measurements

Four managers, each a validator and a member of all 21 objects, each on one core with `-XX:MaxRAM=4g`. **The states were 1.03 GB a host, which is all that the disk allowed.**
The caches had 344 MiB. The machine was shared, with a load average of 35 to 60 on 32 cores and 13% steal time. Single runs at 32ad2f72, before any tuning of the collector.

| 2,000 requests/s for 335 s | |
|---|---|
| Failed requests; prescriptions read back | 0 of 670,147; all 206,222 |
| Largest resident memory | 1,172 MiB; flat after 110 s on the host that was examined |
| Versions a second, on a host | 2.1 |
| Percent of the core: workers; event loop; page and change files; collector | 18.5; 17.0; 10.8; 19.4 |
| Largest page files, as a multiple of the states; of the live records | **1.54**; 1.32 |
| Median and p99 in three windows with cached files | 247 and 475; 252 and 542; 252 and 500 ms |
| The same, alternately, with the files evicted every 2 s | 247 and 527; 345 and **1,387**; 321 and **1,803** ms |

Both bold rows miss a target of 1.5. Older versions are a larger share of these 49 MB copies than of the 1.5 GB ones, which reached 1.46.
Only the first cold window mostly preceded compaction. Whether reads, compaction or the shared machine caused the others' tails was not separated.
**Prefetching was not tried:** it calls the service a second time, and the core is the scarcer resource.

| a host is away | written meanwhile | fetched, of 1,056 MB |
|---|---|---|
| Ten minutes, at 200 requests/s | 92,894 writes to 41,788 prescriptions | 177 MB. The groups were whole 44 s after its start. |
| A restart and purgatory, at 1,430 requests/s | | 92 and 95 MB |

The first row is about one page for each write. The exact size of the changed pages was not computed.

Hosts with 90 MB of snapshots from the real 0.3.0 were killed 14 times at growing delays, the first eight while some host was still migrating. They then served without a transfer, and the history check passed.

## Restarts

**The target of 3 s without a sanction is missed.** Opening the states is no longer a part of the time, but the JVM's start and the replay are.
These hosts were their domains' only standbys, so they also had to replay and catch up with the log. A follower was not measured. All had the ahead-of-time cache.

| before the kill | first event | outcome |
|---|---|---|
| Idle, 21 batches to replay | | Ready after 3.5 s |
| Idle, 2,491 batches | | Ready after 5.4 s |
| Idle, about 3,000 batches | | Replaced, and ready after 37 s |
| 1,430 requests/s, three runs | 4.9 to 5.4 s | Purgatory. No request failed. |

One start without peers after 2,000 requests/s, at 6a9f651a, took 3.6 s to the first event: 1.8 s of compilers, 1.1 s of the main thread and 0.5 s of the event loop.
Replaying 4,192 batches took 4.3 s more. Three workers left the event loop a quarter of the core meanwhile, so copies now replay a few at a time, members first.
The gain of that alone was not measured.

| options, three alternating starts | seconds to the first event |
|---|---|
| Default | 3.3, 2.6, 2.9 |
| `-XX:-AOTCompileEagerly` | 2.6, 3.2, 2.0 |
| And `-XX:-AOTReplayTraining` | 2.5, 2.5, 2.4 |
| And `-XX:CompileThresholdScaling=8` instead | 2.1, 2.0, 1.7 |

None was adopted, because their cost in the replay and [at the first fault](aot-cache.md) is unknown. Executing from the newest version would roughly halve the
replay, but the copy would lack the headers and listed states below it.

## Open

- Near the state capacity, `StoredResultLimit` looks up repeats on the event loop, which can wait for the disk.
- A download that is abandoned or interrupted keeps none of its chunks.
