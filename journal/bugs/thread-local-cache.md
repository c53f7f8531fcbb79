# A thread-local cache got a correct domain excluded

**Found by** a model that tested [the second attempt](cache-near-limit.md) on real processes. A service kept a buffer of 1,000,000 bytes in a `ThreadLocal`, and a request took 8,000,000 steps.
The one member without the buffer rejected it, and its domain was excluded, in two of two runs. With a static field instead, the run passed.

**Cause.** A discarded attempt ended its thread, so the second attempt had to fill the cache again.

**Fix.** Both attempts are one task on one thread.

**Test.** `ServiceMeterTest.aThreadLocalCacheDoesNotChangeWhetherARequestReachesTheStepLimit` failed without the fix. The finder's reproduction script exits 0.

**Cost.** No format or protocol changes. The time was not measured.
