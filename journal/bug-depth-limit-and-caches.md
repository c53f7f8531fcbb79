# The depth limit depends on a library's cache (open)

A model found it while testing real processes. A jar read a chain of 70 types with a static Jackson `ObjectMapper`. An earlier request had
cached the inner 35. A member that had restarted since exceeded the depth limit alone, and its domain was excluded. Chains of 30 and 40 types passed.

**Cause.** The calls that fill a cache are charged to the request that makes them, and caches differ between hosts.

**Not fixed.** No option was built. Making the limit a failure of the host would let every infinite recursion stop an object. A higher limit needs
larger stacks on every thread that executes, and only moves the threshold. A second execution with filled caches needs those stacks too.

**Test.** `ServiceContainmentTest.aCacheDoesNotChangeWhetherARequestReachesTheDepthLimit` is expected to fail.
