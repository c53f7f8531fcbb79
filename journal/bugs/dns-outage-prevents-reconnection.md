# An outage of DNS prevented reconnection

**Found by** a model that broke name resolution and then partitioned the hosts for 6 s. The cluster served again only when names resolved.

**Cause.** Each dial needed a lookup, and the JDK keeps an answer for 30 s. Lookups also ran on virtual threads, whose carrier a hanging resolver blocks.

**Fix.** `NameResolver` keeps each name's last addresses, and a dial uses them if the lookup fails or takes over 200 ms. Managers and clients resolve the whole roster in the background, because a replacement dials hosts that were never dialed before.

The JDK's `networkaddress.cache.stale.ttl` was rejected: a client library must not change its application's settings, and it covers no name that has not been looked up.

**Test.** `NameResolverTest`.

**What remains.** The addresses are not stored. A manager that starts during the outage exits if its `listen_address` is a name, and its supervisor retries.
