# A cache decided a request near a limit

**Found by** a model, as the remainder of [an earlier bug](depth-limit-and-caches.md). It was shown in unit tests: a request just under the depth or step limit executed
with a filled cache, and was rejected with an empty one.

**Cause.** Any fixed limit has requests that the work of filling a cache pushes over it.

**Fix.** A first attempt that exceeds a limit continues for a further quarter of it, which fills the caches. It is then discarded with its writes and charges.
The second attempt has exact limits, and does the work that every host does once its caches are filled. Only an attempt that exhausts the margin of one limit is rejected at once.
The rejection and its charge do not depend on where the attempt stopped, or on what the service made of the error.

The first version repeated every attempt. The script of the [lazy streams](lazy-stream-recursion.md) then took 6.1 s instead of 3.0 s on a busy machine, and timed out.

**Rejected on paper.**

- No result at a limit, always or once a request has read a static field. Any infinite loop in a service that uses a library or an enum would let one request stop the object.
- Deciding the rejection in a new class loader. A host with a filled cache would still sign a success.
- A new class loader for every request. That is exact, but each request would load, instrument and interpret its libraries.

**Tests.** In `ServiceContainmentTest`, `aCacheDoesNotChangeWhetherARequestReachesTheDepthLimit` and `aCacheDoesNotChangeWhetherARequestReachesTheStepLimit` failed without the fix. Two tests in `ServiceFailureTest` fail if the
discarded writes stay or the charge is omitted. The finder's reproduction script exits 0.

**Cost.** An infinite loop or recursion does 1.25 times the work, and a request within a margin up to 2.25 times. A batch holds 10 such rejections. A discarded attempt may allocate a quarter more. Service stacks have 160 MiB of address space.

**Open.** Filling a cache for more than 8,192 frames or 2,097,152 steps, or past the allocation margin, cannot be told from an infinite recursion or loop. Static initializers have no margin.
`aCacheDeeperThanTheMarginDoesNotChangeARequest` is expected to fail.

**Two attempts failed.** A model repeated that test's request 20 times in one class loader, and none executed: the recursion fills its cache only while it returns.
Opening the jar in a new class loader for each request is exact, but a request to the counter service then took 6.5 to 11.4 ms instead of 0.1 to 0.7 ms (three alternating rounds of 200, on a busy machine).
