# The JavaScript verifier crashed at its start

**Found by** a model, and by `bin/check`. It was a regression of the decoder's bounds, in no release.

**Cause.** `bounds.proto` imports `google/protobuf/descriptor.proto`, and the verifier looked for every import among Cordon's schemas.

**Fix.** It takes that file from protobuf.js. The verifier's own tests failed without the fix.
