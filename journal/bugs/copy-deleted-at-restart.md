# A restart deleted members that had no snapshot yet

**Found by** two models, testing real processes: after `restore objects`, and after the rebuild of an empty object. Certified writes were lost with every disk intact.

**Cause.** `ReplicaStorage` took a signing copy with a later origin and no snapshot for damaged. A copy that starts from a file or the empty state looks the same.

**Fix.** Recovery keeps every copy; only `RetirementPolicy` deletes. A state file is copied into the snapshot store before the copy executes, since operators can remove or replace it. An initial member that
downloaded its state could also sign before that was durable, and now waits.

**Tried.** A sync after each copied chunk. Members then started too late for 23 existing tests, so the copy now waits only while the store's queue is full.

**Cost.** A copy that starts from a file serves only after writing its state once. The delay was not measured.

**Tests.** The four tests of `DurabilityTest` failed without the fix. Both finders' scripts pass at c63ebf42. The delay showed that two tests of download precedence in `HostResourceTest` loaded the expected winner from
a file. They now download both objects. One needs a single source: with two or five, the other download reached a quarter of its 20 chunks in its first burst, which gives it precedence.
