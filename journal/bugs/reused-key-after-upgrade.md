# Another request passed as a repeat after an upgrade

A model found it while testing real processes. After `set_service`, a request with a used `Idempotency-Key` and a new field got 200
with the first request's result, instead of 422.

**Cause.** On a reused id, `JsonRequest` tries the other versions' payloads. The earlier codec ignored the new field, so both requests had one payload.

**Fix.** A version is tried only if it encodes every field that the active one encodes. `EncodedFields` finds that by removing each field in turn,
because codecs need not implement `decodeRequest`. It does not detect a codec that reads a field and loses part of its value, as by rounding.

**Test.** `RequestEncodingTest` failed before the fix. The finder's reproduction script exits 0.

**Cost.** Across an upgrade, an identical repeat gets 422 if it has a field that only the new version encodes, or over 128 distinct fields.
