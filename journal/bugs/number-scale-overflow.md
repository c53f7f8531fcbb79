# A number with the largest exponent failed the gateway's handler

A model found it while testing real processes. A request with `100e2147483647` got 500 with `may_have_executed`, although it was never sent.

**Cause.** The digest of a JSON request strips trailing zeros, which overflowed the number's scale.

**Fix.** Such a number is hashed as it was parsed.

**Test.** A case of `RequestEncodingTest.aResponseToARequestAtTheParserLimitsVerifies` failed before the fix. The finder's reproduction script exits 0.

**Cost.** None known.
