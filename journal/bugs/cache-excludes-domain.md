# A service's cache got a correct domain excluded

**Problem.** The remainder of [a cache near a limit](cache-near-limit.md): work on a cache beyond the margin of a limit cannot be told from an infinite loop. On four real processes of 0.3.0,
a host that had restarted with an empty disk rejected a request that the others executed, and its domain was excluded about a second later.

**Fix.** Let C(r) be the outcome of request r in a new class loader of its own. It is the same on every host.

1. A host whose execution exceeds the step or depth limit discards it, and signs C(r).
2. Accusers and corroborators repeat a wrong execution with C(r) for each request. If one exceeds a limit, it is no evidence.

**Proof.** A correct host signs either C(r), or the outcome of an execution that reached no limit. If C(r) reaches none either, a deterministic service gives the same result in both.
So in evidence that passes step 2, every correct host agrees with the verifier. This assumes that caches change only the work, even after a limit has interrupted their update.

| option | verdict |
|---|---|
| A new class loader for every execution | Exact, but see the costs below |
| One new class loader for each piece of evidence | Unsound: an earlier request fills the verifier's cache, while the accused's was evicted or thread-local |
| Step 2 alone | Unsound: a full cache can cost more than an empty one, as in an eviction |
| An undecided verdict in step 2 | A hostile accuser could repeat it without a penalty. The check is deterministic, so a correct accuser never sends such evidence. |
| Step 2 in `cordon verify` too | It would invalidate records of earlier releases |

**Cost.** Three rounds each, on two cores of a busy machine. Instrumented classes are cached, and the class loaders were unloaded.

| one request | shared class loader | new class loader |
|---|---|---|
| The counter example | 0.06 to 0.55 ms | 2.1 to 4.5 ms |
| With a Jackson `ObjectMapper` | 0.10 to 0.69 ms | 79 to 107 ms |

A lie about a full batch of 512 requests would thus take the accuser, and then the corroborators, 1 to 2 s or 40 to 55 s. False accusations fail before step 2, and the built-in service skips it.
Rejecting an infinite loop takes 106 to 155 ms instead of 37 to 76 ms (three alternating runs of three rounds). A liar avoids exclusion if its batch has a request that exceeds a limit.

**Tests.** `ServiceCacheEvidenceTest` and `CacheCheckTest`. The run on four processes now excludes nobody and fails no request, and the host that differed signed a receipt again 27 s later.

**Open.** The hosts' results still differ, so an object stops if no quorum agrees. `aCacheDeeperThanTheMarginDoesNotChangeARequest` stays an expected failure. Containment version 0 is unchanged.

## Review

By a model that wrote neither the code nor the proof. **Not agreed: the row stays a known issue.** The proof holds for evidence that contains the request, but a host can execute one height twice.

A copy signed height h with filled caches, restarted, and replayed h with another result. It signed no second h, but signed h + 1 from the other state. Those two headers are evidence whose only request is that of h + 1, so they pass step 2.
If every member restarted, the next receipt built on the other result: a counter that had returned 1 returned 1,001.

**Fix.** A replay that contradicts a stored signature faults the copy (`ExecutionPipeline`). Both new cases of `SignedResultsTest` failed without it. They change the replay with a test service, not with a jar.

These cases remain, by reading:

- A rolled-back disk lacks the stored signature, so the copy signs a conflicting header under its id.
- Containment version 0 has neither step.
- If all signers restart before the next checkpoint, they are faulted and can be displaced. Their successors have empty caches, and certify the rejection of a write that has a receipt.

Only an outcome that never depends on caches removes them.

**Resolution.** [Every request now starts from the same heap](../request-isolation.md). Both steps above, with `CacheCheckTest`, are deleted.
