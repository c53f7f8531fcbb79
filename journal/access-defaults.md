# Keys and the gateway's defaults

**Weak keys.** Input files get Bouncy Castle's full validation. The log and the genesis reader do not: released genesis files must
stay readable, and verification now rejects a small-order key anyway. Node 26 rejects a small-order R, while AWS-LC and Node 20
accept it. A verifier can add a check to a lenient library but cannot remove one from a strict library, so the rule is the strict one.

**A private key pasted as a public key** is 32 random bytes, of which 1 in 16 is a point of prime order. `keygen` redraws those, at a
cost of 0.09 bits, so the mistake is always caught. A prefix on public keys would have broken existing specs. One in 16 private keys
of release 0.1.0 still passes.

**Revoked keys.** A refusal is one host's word, so after q of them the client looks the key up in the certified history. Polling would
make every gateway query the standbys for a rare event. The request certainly did not execute only if the revocation was certified
before it was sent. Comparing times would depend on clocks, so the client compares history lengths. In the remaining seconds the
error still says revoked, with `may_have_executed: true`.

**Idle connections.** The JDK's HTTP server refuses new connections at its limit and cannot evict, so 4,096 idle sockets blocked
`/readyz`. Without the limit, memory is unbounded. The gateway now uses Netty's HTTP codec and closes the longest idle connection.
