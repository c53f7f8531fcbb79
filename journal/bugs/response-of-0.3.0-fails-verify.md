# A response of 0.3.0 to `reinstate` did not verify

**Found by** a model, reading. A gateway of 0.3.0 answered `reinstate`, and `reverse` with `pharmacy`, with `INVALID_ARGUMENT`. Later releases rejected the saved response.

**Cause.** `verify` encoded the request with the current codec, which knows both.

**Fix.** In a cluster that began with revision 0 or 1, it also encodes the request as revision 1 did. Trusting the annotation's digest was rejected: a client could sign a valid request's digest beside an invalid payload, and show a denial that no release gave.

**Tests.** `ReceiptDecoderTest.aResponseOfRelease030ToReinstateVerifies` failed before. `anInvalidPayloadDoesNotPassForAnOperationThatEveryReleaseKnows` covers the rejected design.

**Not changed.** A repeat of such a request across the upgrade gets 422, like [any repeat with a field that only the new version encodes](reused-key-after-upgrade.md).
