# The built-in version needed a jar

**Found by** a model, testing. A cluster began with a jar named `prescriptions` and changed to the built-in version. Without the former jar, `request` exited 2 and `verify` rejected a new response.

**Cause.** `listCodecs` included the built-in codec only if the genesis version was built in.

**Fix.** It includes the built-in codec of the service's name. After a genesis jar, `verify` uses it only for requests that name it, because that jar may be unrelated.

**Test.** `ActiveCodecTest.theBuiltInCodecIsAvailableIfTheGenesisVersionIsAJar` failed before the fix, and `ReceiptDecoderTest` covers the restriction. The finder's reproduction script exits 0.

**Cost.** None known.
