# Stored results exhausted the heap of an object's members

A model found it while testing real processes. About 86,000 reads of 4 KB, each with a new idempotency key, ended managers with
512 MiB of memory, and again at their restart.

**Cause.** An object stores every result for as long as the client asks, and admission ignored memory.

**Fix.** `StoredResultLimit` refuses requests to an object with more than its share of stored results: those with a retention once
members use three quarters of the state memory, and all at the limit. Only batches purge, so single requests are still admitted
while there is something to purge.

**Alternatives.** The share was first a part of the limit alone. `HostResourceTest` showed that a host whose service data exceeds
the limit then served nothing, so it is now a part of the memory in use if that is larger.

**Test.** `StoredResultLimitTest` failed before the fix. The finder's reproduction script exits 0: refusals began after 47,880
reads, no manager failed, and a read without a key succeeded.

**Cost.** One client can make all requests with a retention to that object fail, repeats included, until results expire. The limit
is the proposer's, so a hostile proposer can exceed it.

**Later fixes** cover [repeats](stored-result-limit-refuses-repeats.md), [other clients' requests](one-client-fills-stored-results.md) and [hostile proposers](proposer-ignores-result-limit.md).
