# A response of 0.1.0 to `history` did not verify

A model found it while testing real processes. Release 0.1.0 answered that operation with `INVALID_ARGUMENT`, and later releases
rejected the saved response.

**Cause.** `verify` encoded the request with a codec that knows the operation.

**Fix.** For an invalid payload of revision 0, it checks the result and reports all request fields as unsigned. It also parses
responses with higher limits than requests, because an echo is one level deeper.

**Test.** `ReceiptDecoderTest.aRevision0ResponseToAnOperationThatWasAddedLaterVerifies` failed before the fix. The finder's
reproduction script exits 0.

**Cost.** None.
