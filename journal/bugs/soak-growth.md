# The page caches fill with obsolete data (fixed), and open page files exceed a limit of the soaks (open)

**Found by** a model, in one run of each soak at 061ed997, on eight cores and 32 GiB. They had last run before states were on disk.

**How it showed.** In `soak-compaction`, a long-lived host's live heap rose from 107 to 352 MB in the last 20 minutes, while its states grew from 12 to 37 MB.

**Cause.** There was no leak, but neither cache had a limit below its share of the heap, which was 2.6 GB there.

- Every write appends its new groups to the ring of `GroupCache`, and the replaced ones stayed until the ring turned.
- The nodes of deleted copies and of old versions stay in `NodeCache` until they are evicted. The first guess was the ring alone. With only that fixed, the heap still grew by 34 MB for 7 MB of state, and a heap dump showed 70 MB in the node cache for states of 23 MB.

**Fix.** Both follow the size of the host's states; see [the caches](../../docs/page-store.md#caches). That is one rule for every kind of obsolete entry, where removing a deleted copy's nodes would have missed the old versions.

**Test.** `GroupCacheTest.theRingGrowsOnlyWithTheStatesAndReturnsNoGroupOfAReusedSlab` and `StoredStatesTest.theNodesOfDeletedCopiesDoNotFillALargeCache` both fail without the limits.

The table has the growth beyond twice the states, for each long-lived host. No limit was changed, and no run had a violation.

| | live heap, MiB (limit 8) | resident, MiB (limit 64) | disk, MiB (limit 64) | descriptors (limit 32) |
|---|---|---|---|---|
| `soak-compaction` at 9c60f6a0, two runs | 189 to 223 | 207 to 259 | 26 to 29 | 26 to 50 |
| With the limits, and a ring of half the states | 5.3; 10.6 | 10.5; 25.8 | 25.9; 27.3 | 24.5; 43.6 |
| `soak`, likewise | 0.4 to 7.7 | 4.8 to 18.6 | 0.9 to 9.8 | -14.7 to 36.6 |
| `soak-compaction` at 5ab09457, with a ring of a third | 0.5; 5.9 | 10.7; 35.8 | 26.1; 27.9 | 19.0; 48.7 |
| `soak`, likewise | 4.5 to 11.3 | 9.1 to 28.6 | 1.1 to 10.0 | -5.7 to 28.6 |

**Cost.** None was seen on [400 machines](../checks-of-0.5.0.md#400-machines), where the limits apply: 5.6 ms of CPU time a request. No trial without the limits ran on the same machines.

## What remains

In the last `soak`, two of six hosts exceeded the limit of the live heap. Its states are so small that the caches' minimum of 8 MiB each may still have been filling; no heap was dumped.

Descriptors exceed their limit. In the runs with a ring of half, one host was sampled every minute. In `soak-compaction`, its descriptors other than page files stayed between 125 and 133. Its open page files rose from about 15 to about 18 for each copy, and varied between 123 and 255 with its copies. A store has about 16 segments and its garbage, and `ChannelCache` bounds them all.

Closing idle files would flatten the count. It was not done, because a host whose page files were deleted serves transfers from those that are still open. Leaving the page files out of the check was rejected as a weaker check.
