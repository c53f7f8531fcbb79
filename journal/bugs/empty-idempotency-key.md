# An empty idempotency key was accepted

**Found by** a model, reading. With an unset shell variable, all calls of `request --idempotency-key "$KEY"` shared one id, so a second equal request would get the first one's result without executing.

**Cause.** Only the gateway checked the key.

**Fix.** `RequestOptions.createIdempotent` refuses an empty key.

**Test.** `RequestOptionsTest` failed before the fix. It was not run on real processes.

**Cost.** Callers that used the empty key must choose another.
