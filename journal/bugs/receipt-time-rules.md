# The client returned a receipt that R12 rejects

**Found by** a model, reading. No cluster has shown it.

**Cause.** A delayed copy of a request gets the stored result of a later copy with its idempotency key. A long pause or a step of log time can put that result beyond R12's bound. The client did not check the bound.

**Fix.** It now rejects that receipt, so the request has no result, and a retry gets one that verifies. Such a record of a 0.2.0 client is still rejected, because it looks like a forgery.

**Test.** `ClientFailureTest.aReceiptIsReturnedOnlyIfItsTimePassesOfflineVerification` fails without the fix.

**A related lead was wrong:** both verifiers read times as signed. Both accepted a negative one, though, and by reading Java's sums overflow near -2^63. Rule R14 rejects negative times, and has a vector.

**Cost.** Such a request needs a retry, and verifiers have one more rule.
