# A token bucket overflowed after weeks without a request

**Found by** a model, reading the code. With the highest `rate_limit`, a client's first request after 50 idle days made the balance negative.

**Cause.** The product of the idle time and the rate exceeded a `long`.

**Fix.** `TokenBucket` counts at most the time that fills it.

**Cost.** One division a check.

**Test.** `TokenBucketTest` failed without the fix at 50, 99 and 3,650 days. There is no reproduction script.
