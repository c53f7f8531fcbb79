# One array inside the JDK stopped an object

**Found** by a model, as the expected failure `ServiceProcessTest.aRequestThatExhaustsTheHeapIsRejected`. A jar passed a large size to a constructor of the JDK. Every copy ran out of memory and signed nothing, until `service recover`.

**Cause.** Only a list of calls was charged by size, and only growing buffers had a limit inside the JDK.

**Fix.** `ArrayPatch` checks each array of a variable length in `java.io`, `java.lang`, `java.math`, `java.nio`, `java.text` and the collections of `java.util`: about 220 classes.
Under containment version 3, one of over 128 MiB exceeds the step limit. Class initializers and intrinsics have no check, because hosts differ in whether they run.

**Tests.** That test, and `anOversizedArrayInsideTheJdkIsARejectionFromContainmentVersion3`.
Three tests of `ServiceProcessTest` and the failed service of `OperationsIT` used such an array to exhaust the heap, and now retain many smaller ones. Their assertions are unchanged.

**Cost.** Writing the patch took 2.2 to 2.5 s of processor time instead of 1.8 to 2.3 s, in three alternating runs on a busy machine. Decoding every method had taken up to 3.9 s.

## What remains

The sum of a request's live objects can still fill the heap: `aRequestWhoseLiveObjectsExhaustTheHeapIsRejected`. None of these was built.

| option | verdict |
|---|---|
| Add up the JDK's allocations | They include its caches, which each host fills in another request. A client could size a request to the limit, and get a correct domain excluded. |
| Estimate the bytes at the jar's calls | Deterministic, but no upper bound. A string below 1,024 characters would have to count as 1 KiB, since its length can differ between hosts, which leaves a request about 250,000 strings. |
| Repeat the request alone in a small heap, and reject it if it fails there | What is live depends on the compiler. A safe gap between acceptance and rejection is a range in which the object still stops. |
| The log abandons a height at which a quorum has failed | The fix left to try. It is `service recover` without operators, and needs the same proof that no receipt exists. |
