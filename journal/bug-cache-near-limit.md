# A cache decided a request near a limit

**Found by** a model, as the remainder of [an earlier bug](bug-depth-limit-and-caches.md). It was shown in unit tests: a request just under the depth or step limit executed
with a filled cache, and was rejected with an empty one.

**Cause.** Any fixed limit has requests that the work of filling a cache pushes over it.

**Fix.** A first attempt that exceeds a limit never has a result. It continues for a further quarter of each limit, which fills the caches, and is discarded with its writes and charges.
The second attempt has exact limits, and does the work that every host does once its caches are filled. A batch pays for both attempts of a rejected request, because every host makes both.
A limit's error that the service wraps in an exception is now charged too.

**Rejected on paper.**

- No result at a limit, always or once a request has read a static field. Any infinite loop in a service that uses a library or an enum would let one request stop the object.
- Deciding the rejection in a new class loader. A host with a filled cache would still sign a success.
- A new class loader for every request. That is exact, but each request would load, instrument and interpret its libraries.

**Tests.** In `ServiceContainmentTest`, `aCacheDoesNotChangeWhetherARequestReachesTheDepthLimit` and `...TheStepLimit` failed without the fix. Two tests in `ServiceFailureTest` fail if the
discarded writes stay or the charge is omitted. The finder's reproduction script exits 0.

**Cost.** A rejected request does 2.25 times the work, and a batch holds 10 of them. A discarded attempt may allocate a quarter more. Service stacks have 160 MiB of address space.

**Open.** Filling a cache for more than 8,192 frames or 2,097,152 steps, or past the allocation margin, cannot be told from an infinite recursion or loop. Static initializers have no margin.
`aCacheDeeperThanTheMarginDoesNotChangeARequest` is expected to fail.
