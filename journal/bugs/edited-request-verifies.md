# `verify` accepted an edited request

A model found it while testing real processes. In a response with `INVALID_ARGUMENT`, the ids and the operation could be changed,
and `verify` exited 0.

**Cause.** It compared encodings, and the payload of an invalid request holds only the invalid field. Any codec that omits a field
has the same gap.

**Fix.** The signed request carries the digest of its normalized JSON. For a record without one, `verify` says that the fields
outside the payload are unsigned.

**Alternatives.** A digest inside the prescription payload was not built. It would cover one service only, and change payloads
that repeats are compared by.

**Test.** `RequestEncodingTest.aResponseToAnInvalidRequestVerifiesReformattedButNotEdited` failed without the comparison. The
finder's reproduction script exits 0.

**Cost.** 32 bytes and one hash a request; the time was not measured.
