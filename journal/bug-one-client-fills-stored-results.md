# One client's stored results get other clients refused (open)

**Found by** a model, testing. With heaps of 128 MiB, one client sent 17,000 reads with idempotency keys and stopped. Another client's requests with new keys then got 504; one without a key succeeded.

**Cause.** `StoredResultLimit` has one limit for each object. The state keeps results by hash, so it does not show a client's share.

**Test.** `StoredResultLimitTest.oneClientsStoredResultsGetNoOtherClientRefused` is an expected failure.
