# Hosts that are short of space keep refusing after their data has expired

**Open.** It is a regression of the disk reserve, in no release.

**Found by** a model, on real processes, 2 of 2 runs at 51d44e37. Four hosts with 128 MiB stored 82 MB of expiring values until they refused. After the expiry, readers got 20 receipts in 25 s, and 2 after a restart. 0.4.0 answered all 1,385 reads, with full disks.

**Cause.** Only batches purge, 16 KiB each, and a host below its reserve admits at most one request in 5 s.

**Considered, not built.** The exemption that stored results have, one request at a time while something can be purged, is unsafe here: a request can write more than its batch purges. Admitting while the state shrinks needs a first request and a limit on its growth. Empty batches with the full purge budget would need a new rule of execution.

**Why the reserve stays.** Without it, page garbage stalled the whole log for good. Now one host's objects are refused until space is added, and other hosts' requests still purge.

**Test.** `DiskSpaceTest.aHostWhoseReserveIsTakenByExpiredEntriesServesAgain` is the expected failure. With its requests sent to a host that has space, it passes.
