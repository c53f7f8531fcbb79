# Results were decoded by the wrong service version

A model found it while testing real processes. Around `set_service`, the gateway returned swapped fields with status 200, `verify`
printed a wrong result, and an identical repeat got 422.

**Cause.** The gateway read the current codec once to encode and again to decode. `verify` took the first jar that did not throw.
An object compares payloads, which differ between versions.

**Fix.** `JsonRequest` keeps its codecs, and on a reused id tries the other versions' payloads within the same timeout. The signed
request names its codec's jar. `ReceiptDecoder` uses a codec that reproduces the payload, or else the named one. With neither, it
states a result only if the genesis version and all other available ones agree.

**Alternatives.** A new field of `Request` was planned first. Release 0.2.0 discards unknown fields before it hashes, so its hosts
and verifiers would have disagreed on digests. The annotation is therefore a suffix of `session_id`. A cluster of 0.2.0 executed
such a request, and its `verify` accepted the response.

**Test.** `RequestEncodingTest` and `ReceiptDecoderTest` failed with the old behaviour patched back in. Both finders' reproduction
scripts exit 0.

**Cost.** 32 bytes a request for a service in a jar. Hosts of 0.2.0 verify the signatures of annotated requests instead of their
tags. A 422 takes one more round trip for each other encoding. Without `decodeRequest`, `verify` has to take the jar's name from
the client that signed.
