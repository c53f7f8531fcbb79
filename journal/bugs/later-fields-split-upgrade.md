# One block could split a cluster during its upgrade

A model found this by reading unreleased code. It was not shown on real processes.

**Cause.** Release 0.2.0 skips the fields that protocol version 3 adds to a block's records. The new build parsed them, and counted them toward a record's size limit,
even under version 2. A hostile domain could write a block that was valid for one build and empty for the other.

**Fix.** Until version 3 is active, `Version3Fields` removes those fields from the encoding of each payload and operator change before it is parsed.

**Test.** The version 2 cases of `MixedVersionPayloadTest` fail without the fix.

**Cost.** One copy of each payload under version 2. It was not measured.
