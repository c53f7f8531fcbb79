# One client's stored results got other clients refused

**Found by** a model, testing. With heaps of 128 MiB, one client sent 17,000 reads with idempotency keys and stopped. Another client's requests with new keys then got 504; one without a key succeeded.

**Cause.** `StoredResultLimit` had one limit for each object. The state keeps results by hash, so it does not show a client's share.

**Fix.** Each copy counts the results that it stores for each client (`ClientResultSizes`). Between 12/16 and 13/16 of the state memory, a proposer admits a client whose results on the host
are below a share that falls from a quarter of the memory to 0. No client can use up that range, so each leaves room for smaller ones. Counters in the state were rejected on paper: they would change every root and proof.

**Tests.** In `StoredResultLimitTest`, `oneClientsStoredResultsGetNoOtherClientRefused` and `aSecondClientLeavesMemoryForRequestsWithoutARetentionAndTheirSharesExpire` failed without the fix.

**Cost.** The margin between proposers and voters is 1/16 of the memory, not 1/8. A copy counts only the heights that it has executed since it was opened, so after a restart or transfer the largest
client gets a new share, as each further flooding client does. Each takes most of what is left of the range.
