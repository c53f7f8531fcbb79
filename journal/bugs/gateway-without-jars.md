# A gateway without jars ignored an upgrade

**Found by** a model, testing. After `set_service` replaced the built-in service with a jar that accepts longer ids, a gateway without any jar stayed ready. It encoded a valid request as invalid, and returned that certified denial.

**Cause.** Without jars, `ActiveCodec` assumed the genesis version. That the built-in codec refuses unknown fields had seemed sufficient, but such a refusal is a wrong answer.

**Fix.** Every process encodes only while a recent certified state names its codec's version. The client's tracked state counts too, so a gateway needs no refresh to resume after a stall, or to stop after an upgrade.

**Test.** `ActiveCodecTest.aProcessWithoutJarsStopsEncodingAfterAnUpgrade` failed before the fix. The finder's reproduction script exits 0.

**Cost.** Gateways without jars queried f + 1 standbys every 2 s until [a later fix](gateway-state-queries.md), and `request` queries once more. While states are over 6 s old, their requests poll for the version every 500 ms, and the 503 names the unknown version.
