# A restore from an archive forgets the idempotency keys of requests that wrote nothing

**Open.** Found by a model, as a tester on real processes: after `restore --archive`, 72 of 1,080 repeated requests got another result. Another model showed that a denial can become an approval.

**Sequence.** After the backup, claim B is denied with `NO_FILLS_LEFT` under an idempotency key, and claim A is reversed. The old cluster answers a repeat of B with the denial. The restored one executes B again, and approves it.

**What it breaks.** The [rule for retries](../../docs/gateway.md#retries) says that a repeat returns the first result. No write is lost or applied twice, and the approval is valid for the restored state, so no fill is exceeded. The repeat must come within the key's retention, which is 10 minutes by default and an hour at most.

**Cause.** A change block lists only the requests that wrote, and `ChangeReplayer` stores results only for those. The backup has the stored results from before it.

**Considered, not built.** Blocks could list every request with an idempotency key. That changes the rules of execution, the chain's digests and what consumers of the feed receive. The restore alone cannot repair it: no file has those keys, and it cannot tell a repeat from a new request.

**Test.** `ArchiveConfigurationIT.aDeniedClaimKeepsItsIdempotencyKeyAfterARestore`, an expected failure.
