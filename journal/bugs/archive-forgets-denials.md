# A restore from an archive forgot the idempotency keys of requests that wrote nothing

**Fixed in 0.6.0.** Found by a model, as a tester on real processes: after `restore --archive`, 72 of 1,080 repeated requests got another result. Another model showed that a denial can become an approval.

**Sequence.** After the backup, claim B is denied with `NO_FILLS_LEFT` under an idempotency key, and claim A is reversed. The old cluster answers a repeat of B with the denial. The restored one executes B again, and approves it.

**What it breaks.** The [rule for retries](../../docs/gateway.md#retries) says that a repeat returns the first result. No write is lost or applied twice, and the approval is valid for the restored state, so no fill is exceeded. The repeat must come within the key's retention, which is 10 minutes by default and an hour at most.

**Cause.** A change block lists only the requests that wrote, and `ChangeReplayer` stores results only for those. The backup has the stored results from before it.

**Fix.** From protocol 6, an order entry has `records_results`, and a block lists the stored result of each request that has a `retention_ms` and wrote nothing. The replay stores those. Earlier heights replay as they ran. Such a block may have no change, so `FeedPage.listBlocks` omits it. Requests without an idempotency key cost nothing. The restore alone could not repair it: no file had those keys, and it cannot tell a repeat from a new request.

**Limit.** A result of over 128 bytes is not listed. Otherwise small reads with results of 16 KiB could evict the history, and their patient data would reach every archive. The built-in service's denials are shorter; a jar's longer denial executes again.

**Test.** `ArchiveConfigurationIT.aDeniedClaimKeepsItsIdempotencyKeyAfterARestore`, which was an expected failure.
