# Requests in progress filled the gateway's connections

**Found by** a model, testing real processes. A caller with a rate limit of 10 sent 1,300 requests a second to a gateway with `--timeout 24`. The gateway closed 16 of another caller's 52 connections
without a response, and 7 of 81 to `/livez`. Four callers during a stalled log also failed `/livez`.

**Cause.** A connection with a request in progress cannot be evicted. The memory budget admitted 23,513 small requests of one caller, and there are 16,384 connections.

**Fix.** A request costs at least 1/14,336 of the budget. So the existing shares also divide the connections, and 2,048 of those stay evictable.

**Test.** `GatewayConnectionsTest.smallRequestsLeaveConnectionsForOtherCallersAndHealthChecks` failed before the fix. The finder's reproduction script exits 0 in both variants.

**Cost.** One caller gets 503 above 10,752 requests in progress at one gateway, and all callers above 14,336.
