# Page garbage and stale copies filled the disk

**Found by** a model, on real processes, in two ways.

- Four hosts with 200 MiB held one object of 90 MB, and 22 requests/s replaced 128 KB each. The disks were full after 30 s, half of them garbage. No snapshot advanced,
  the log filled, and the whole cluster stalled, also after a restart.
- A host with 180 MiB returned with a stale copy of that object. It downloaded over 500 MB in attempts that ended with ENOSPC, and never rejoined.

**Cause.** Nothing accounted for disk space. A compaction pass frees its victims only at its end, and chose them without regard to the free space. Every failed version
discarded the running pass, and requests were admitted until the log was full. A stale copy was deleted only after its successor had been built.

**Fix.** One account, `DiskBudget`, with a floor for each writer; [the page store](../../docs/page-store.md#disk-space) has the thresholds.

| rule | why |
|---|---|
| Before each step, a pass keeps only the emptiest victims that fit half of the free space | Dropping a victim is safe at any point, so one rule covers the first choice and a disk that shrinks meanwhile. |
| Only its own failure ends a pass | Its invariant concerns committed versions, which a rollback does not change. |
| The reserve is a quarter of the largest state | By calculation, a pass over one segment of small pages rewrites about as many bytes of groups as it frees. |
| A refused version also counts as a shortage | Its rollback frees the space, so the host would look healthy while the version grows. |
| A host that is short still admits one request in 5 s for an object with old versions | An idle object has no checkpoints, so refusing everything would keep those versions, and the shortage, for good. |
| A copy whose changes never fit beside its snapshot resigns after a minute | The snapshot must stay until its successor is durable, so only a transfer needs less than twice the state. It does not apply above the state capacity, where the copy could not return. |

**Wrong guess.** The first design refused all requests below the reserve. The first real run showed 137 MB of live pages for the state of 90 MB, because of the versions
that audits and listed checkpoints keep, and that led to the rule for old versions.

**Result.** In that run the disks kept 23 to 38 MB free for 150 s, at 17 requests/s. The stale host was ready after 13 s and 125 MB of transfers.

**Tests.** `BoundedDiskTest` and `DiskSpaceTest`, which fail if the budget sees an unlimited disk.

**Cost.** A call of `statvfs` for each compaction step and each megabyte of pages. In `BoundedDiskTest`, a single copy of 39 MB wrote 867 MB on a disk of 1.6 times its state plus
8 MiB, and 413 MB on an unlimited one. A disk that is full of current data now refuses reads too, where it used to serve them until the log stalled. An import needs 16 MiB and a
quarter of the largest state beside its own size.
