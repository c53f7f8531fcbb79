# A gateway used the old codec after a partition

**Found by** a model, testing. A gateway was cut off during `set_service`. It encoded a request 20 s later with the old codec, which dropped a field, and sent it after the heal.

**Cause.** `ActiveCodec` kept the last version however old its state was.

**Fix.** The selection expires two refresh intervals after its state stops being recent: at an age of 6 s by default. Requests then wait unencoded, within their timeout. A request that arrives earlier keeps its encoding, like any that is in flight during an upgrade.

**Test.** `ActiveCodecTest.aCodecExpiresInAPartition`. The finder's reproduction script passes.

**Cost.** Gateways with service jars resume up to one refresh later after a stall, and hold requests while certified states are over 6 s old.
