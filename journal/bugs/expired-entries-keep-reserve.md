# Hosts that were short of space kept refusing after their data had expired

**Found by** a model, on real processes, 2 of 2 runs at 51d44e37. It is a regression of the [disk reserve](page-garbage-fills-disk.md), in no release. Four hosts with 128 MiB stored 82 MB of expiring values until they refused.
After the expiry, readers got 20 receipts in 25 s, and 2 after a restart. 0.4.0 answered all 1,385 reads, with full disks.

**Cause.** Only batches purge, 16 KiB each, and a host below its reserve admitted at most one request in 5 s, and none without an old version.

**Fix.** Such a host also admits a request in 5 s if a batch can purge, and further ones, one at a time, while the state is smaller than at that request. Its batches carry `extra_purge_units`.
On a low disk, a state that has shrunk by 1 MiB becomes a version. Whether a service's entries have expired follows the retention of the last batch, so retained entries admit nothing.

| attempt, in `DiskSpaceTest` | result |
|---|---|
| 2 MiB for each batch | It purged 48 MB in 3 s, but freed nothing in a minute. Pages move when their neighbours go, and no further version was written. |
| A sixteenth of the space for versions | Reads recovered in 51 s. With requests that write 192 KB, the state did not shrink in 3 minutes. |
| **That, three times the written bytes, and one request a second for checkpoints** | Reads recovered in 30 s, and those writes in about 52 s. |

**Tests.** In `DiskSpaceTest`, `aHostWhoseReserveIsTakenByExpiredEntriesServesAgain` and `requestsThatWriteLargeValuesFreeTheSpaceOfExpiredEntriesToo` failed without the fix.
`aHostWhoseReserveIsTakenByCurrentEntriesStopsAdmittingRequests` checks that the exemption ends.

**On real processes,** once at 60be40d6: four hosts with 128 MiB stored 83 MB of expiring values, and all were short. About 14 s after the expiry all were ready, after 10 s of reads with 41 receipts.
The script of the [reserve's own bug](page-garbage-fills-disk.md) still passes.

**One expired entry sufficed.** A model then filled real disks with requests that each stored permanent values and a lock of one second: every admitted request left the reason for the next. The expired entries must now be in 1 MiB of pages, like the stored results.
The estimate reads no page. A subtree that is not loaded counts whole, until an admitted request loads it. The second case of `aHostWhoseReserveIsTakenByCurrentEntriesStopsAdmittingRequests` failed without that.
A backoff after intervals that free nothing was rejected on paper: the tester's disks had space for only about two further rounds.

**Many expiring entries renewed the exemption,** as a model found by reading. One request cannot do that, because each write costs a page of its 512 KiB. But all short hosts admit one at the same time: with seven, the state grew by about 110 KB every 5.5 s. The expired pages must now also exceed the state's growth since the shortage began, so that a purge could undo it. `DiskReserveTest` failed without that. A restart, or a moment with enough space, starts the count again.

**Still open: many objects.** The 1 MiB counts for each object. With 49 MB of expired entries in 64 objects, a host still refused after 120 s of requests; with 2 objects it recovered. `SpreadExpiryTest.aHostFreesTheExpiredEntriesOfManyObjects` is an expected failure. A host whose free space holds no new version cannot purge either. A draft of that test showed it with 12 MB in 2 objects and 10 MiB free.

**A failed attempt for many objects,** by a model, with scripted hosts. Admission was not the only obstacle: the reserve exceeds the limit for versions by an eighth of the largest state, here 96 KB, so a purged state had no space for its version. The attempt had three parts:

- A state below 2 MiB admitted a request if half of its pages had expired entries, and that batch purged them all.
- The host admitted one of those at a time, and stopped after 1 MiB of states that had not halved.
- A version of at most half the size of the last could take 2 MiB of the log reserve.

| 64 objects, 8.8 MB free | without | with the attempt |
|---|---|---|
| All entries expired, small requests | Short after 120 s | Ready within 10 s, and 40 MB freed within 35 s |
| All entries expired, requests that store 192 KB, for 165 s | 237 batches, 55 MB of states, 8.5 MB free | Still short. 332 batches, 64 MB of states, and at times 6.4 MB free. |

It was not kept, because of the second row. Each purged object gets an old version, and so admits further requests, while the logs have less space.

**Still open: the exemption for old versions counts for each object too.** The same experiment found that, without the attempt. With 64 objects of mostly current entries and 8.8 MB free, a short host executed 215 batches, and its states grew by 31 MB before it refused everything. The logs and the change history of a real host would share that free space. It was not run on real processes. `SpreadExpiryTest.requestsThatDeleteTheOldVersionsOfManyObjectsFitTheFreeSpace` is an expected failure. One admission at a time for the whole host was rejected on paper: each object needs about three, so thousands of objects would take minutes to free anything.

**Cost.** A field of `Batch`, which earlier releases discarded before they hashed a batch, so their heights replay as they ran. Hosts with space do not set it.
A hostile proposer can make a batch purge 2 MiB, which counts as its execution units. Without any requests, nothing is purged.
