# Removed hosts and domains count toward the limits

**Found by** a model, reading the code. **It is open.** With 400 hosts, the tenth rotation of all keys reaches 4,096 entries, and every later addition is refused. No data is lost.

**Cause.** Evidence, receipts and records name hosts and domains by index, so no index is reused.

**Options,** none of them tried. Reusing an index needs an epoch in every such name, or an old key's signature could be held against its successor. Higher limits only delay the refusal,
and every cluster state holds the whole membership. Counting only active entries, as the tests ask, was rejected by reading: six arrays are indexed by host or domain,
and the membership would grow until the cluster state no longer fits a frame, which is worse than a refusal.

**Tests.** Both tests of `RemovedEntriesTest` are expected failures.
