# A non-ASCII idempotency key executed three times

A model found it while testing real processes. The same key gave different request ids in the gateway, in the gateway with quotes,
and in `cordon request`.

**Cause.** The header's UTF-8 bytes were read as ISO 8859-1, and the pattern that removes quotes treated the byte 0x85 as a line
end.

**Fix.** The header is decoded as UTF-8. If it is not valid UTF-8 it stays ISO 8859-1, which already matched the other clients.
The limit counts characters.

**Test.** `RequestEncodingTest.aNonAsciiIdempotencyKeyHasTheRequestIdOfTheJavaClient` failed without the decoding. The finder's
reproduction script exits 0.

**Cost.** Such a key has another id than in a gateway of 0.2.0, so a repeat across that upgrade can execute again. Refusing these
keys would avoid that, but break their callers permanently.
