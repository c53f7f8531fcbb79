# Copies of collections were not metered

**Problem.** An infinite recursion that copied a list reached the allocation limit before the depth limit, which stopped its object. One `String.join` could fill the heap.

**Fix.** [Containment version](../containment-versions.md) 2 counts, before the call, 4 steps for each element that the JDK copies from a collection or map, and 1 for each element of a copied array.
A string builder's copy counts like a returned string, and a `String.join` over the step limit is rejected. That changes results, so version 1 stays as it was.

**Rejected on paper.**

| option | reason |
|---|---|
| Limit retained instead of allocated bytes | A recursion that passes its copy down retains all of them |
| An agent that instruments the JDK's allocations | Every launcher and embedding program would need it, and the manager's own code would pay for it |
| Stop the thread through JVMTI | It cannot interrupt one allocation, and can damage state that the JDK shares |
| A process for the service | The only complete fix. Each access to the state would cross a process boundary. Not built. |

**Tests.** `ServiceContainmentTest.aRecursionThatCopiesCollectionsIsRejected` and `joiningStringsStopsAtTheAllocationLimit` were expected failures, and pass under version 2. `ServiceMeterTest` has ten further copies,
and shows that version 1 counts none. Two tests that needed an `OutOfMemoryError` from `String.join` or `clone` now get it from `Collectors.joining` and `BigInteger.add`, with the same assertions.

**Cost.** A request can copy about 2 million elements of collections.

**Resolution.** The list of calls was still partial, as a width in `String.format` showed. The [service process](../service-process.md) now limits buffers inside the JDK.
