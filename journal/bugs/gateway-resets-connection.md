# A caller that was still sending got a broken pipe instead of 413

**Found by** a model, comparing the gateway with RFC 9112: a 5 MB body with `Connection: close` failed in 10 of 10 runs.

**Cause.** The gateway closed a socket with unread input, so the kernel sent a reset. The same held for every response that ends a connection: oversized headers, a long target, a malformed chunk, and pipelined input after `Connection: close`.

**Fix.** It ends only its output, and discards input until the caller closes or the idle timeout passes. The same comparison added `Date`, status 414, the check for one `Host`, and the parameters of `Idempotency-Key`.

**Test.** `HttpConformanceTest`.

**Cost.** Such a connection can stay for 60 s, as any idle one.
