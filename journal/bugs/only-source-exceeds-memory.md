# The last copy of an object was loaded beside members that filled the memory

**Found by** a model, reading the code; see [the earlier fix](state-beyond-memory.md). It was shown in the replica's tests, not on real processes.

**Cause.** A copy whose group lacked a quorum was loaded whatever the limit, as a retired copy or for a candidate. After a start, each tick also loaded one more copy until the feed arrived.

**Fix.** Candidates of other objects resign for it, and then members whose groups keep a quorum without them. Their data stays on disk. If that cannot free enough,
the copy waits on disk until it can, and a candidate that reuses it resigns. After a start, copies that do not fit wait 15 s for the feed. Then they are loaded, for stale backups.

Serving the copy from disk was rejected on paper: the certified checkpoint usually needs a replay. So was a resignation that ends another quorum, since the two copies would displace each other.

**Tests.** In `HostResourceTest`, `anOnlySourceBesideMembersStaysWithinTheMemoryLimit`, `anOnlySourceStaysOnDiskUntilAnotherGroupCanLoseItsMember` and
a test of the 15 s failed without the fix. `aHostWithoutAFeedLoadsEachCopyThatABackupRequests` has replaced the last.

**Cost.** Another group loses a member until it is replaced. If no group can lose one, the object stays down until a group grows or operators raise the heap.
A host without a feed still exceeded the limit after 15 s, which was [fixed later](copies-without-feed-exceed-memory.md).
