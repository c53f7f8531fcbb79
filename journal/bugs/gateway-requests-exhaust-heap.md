# One caller's requests in progress exhausted the gateway's heap

A model found it while testing real processes. 5,000 requests of 65,000 bytes, waiting for an unreachable cluster, ended a shared
gateway.

**Cause.** Only connections were limited. A request keeps its body and echo, and even outlives a closed connection.

**Fix.** `RequestBudget` limits requests in progress to 128 MiB, and a caller to three quarters of what the others leave. `/livez`
is answered at once, outside the budget.

**Test.** `GatewayMemoryTest.aCallerWithManyLargeRequestsInProgressIsRefusedAndOthersAreNot` failed without the limit. The
finder's reproduction script exits 0.

**Cost.** A caller gets 503 beyond about 300 concurrent requests of the largest size.
