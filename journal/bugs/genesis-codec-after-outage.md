# A process that started during an outage used the genesis codec

A model found it while testing real processes. Long after an upgrade, such a gateway dropped a field that only the new version
has, and returned 200.

**Cause.** `ActiveCodec` fell back to the genesis version when no standby answered.

**Fix.** With more than one version available, nothing is encoded until a certified state names the active one. Requests wait for
that within their timeout, and `/readyz` is 503. A first version refused them at once, which failed requests that could have been
served. Without the active version's jar, an earlier codec was used until a [later fix](fallback-to-oldest-codec.md).

**Test.** `ActiveCodecTest` failed before the fix. The finder's reproduction script exits 0.

**Cost.** Such a gateway serves only after its next refresh, which runs every 2 s.
