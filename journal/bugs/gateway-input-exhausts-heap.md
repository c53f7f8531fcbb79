# Callers without credentials exhausted the gateway's heap

A model found it while testing real processes. One way was 22 MB of headers that followed complete requests. Another was 16,000
unfinished TLS handshakes.

**Cause.** The limit on incomplete requests skipped any read that completed a request, counted bytes although a short header
decodes to far more, and saw only plaintext.

**Fix.** `MeteredRequestDecoder` charges whatever is not yet dispatched, with 256 bytes more for each line. `CiphertextCounter`
charges TLS input that has given no plaintext. Unread responses were unbounded too: `ResponseWriter` writes large ones in parts
and charges them.

**Test.** Four cases of `GatewayMemoryTest` failed with these limits removed. Both finders' reproduction scripts exit 0.

**Cost.** Not measured in time. A real gateway survived 16,300 TLS connections of each of four kinds. Its live heap was then 65 MB
after bare ClientHellos, 39 MB after partial ones, 31 MB after pipelined one-byte chunks, and 260 MB with idle connections that
had each sent an 8 KB header.
