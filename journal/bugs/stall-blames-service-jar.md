# A gateway blamed a service jar for a stall

**Found by** a model, in three runs with faults. During a stall or a partition, a gateway with the built-in service answered 503 with "no recent certified state names the active service version, or services/ lacks its jar". `cordon request` had the same message.

**Cause.** The gateway saw only an empty list of codecs, and had one message for every cause.

**Fix.** `ActiveCodec` names the cause: no recent certified state, a missing jar with its digest, or a built-in revision that the release lacks.

**Test.** `ActiveCodecTest.aMissingCodecIsAttributedToItsCause` failed with the earlier message. `RequestEncodingTest.nothingIsSentUntilTheActiveVersionIsKnown` checks that the responses contain the cause.

On four real managers, of which two were killed, the 503 named the stall and no jar.
