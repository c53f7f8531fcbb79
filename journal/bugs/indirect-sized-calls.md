# Method references, reflection and large strings escaped the size meter

**Found by** models, reading [the meter](unmetered-sized-calls.md). In unit tests, `ByteBuffer::allocate`, a reflective call, `new BitSet(n)` and `String.replace` allocated without a limit,
and a recursion that joined strings of 16 KiB got no result.

**Cause.** Only call instructions were matched against the list of sized methods, and no other JDK call cost a step.

**Fix.** `SizedCall` is the one table for direct calls, reflection and handles; `ReferenceBridges` turns method references into direct calls. `BitSet` and `String.replace` were added.
Any JDK call that returns a string, or an array of bytes or characters, costs 128 steps for each whole 1,024 elements. Shorter ones are free, because their length can depend on an identity hash.

**Tests.** Eight cases of `ServiceContainmentTest.elementsAreStepsFromContainmentVersion1`, all of `anIndirectCallCountsItsElementsAsSteps` and two former expected failures failed without the fix.
Tests that reached the allocation limit through calls that are now metered use other calls, with the same assertions.

**Cost.** A request whose JDK calls return more than 64 Mi characters or bytes is rejected. A sized call boxes its arguments; that was not measured.

**Open.** The result is counted after the call, so an unlisted one, such as `String.join`, can still fill the heap. Copies of collections are not counted.
The only general rules are to instrument the JDK's own classes with an agent, or to run the service in another process.
`anUnlistedJdkCallStopsAtTheAllocationLimit` and `aRecursionThatCopiesCollectionsIsRejected` are expected to fail.

**An agent failed.** A model's prototype counted the array allocations of five JDK classes. In a new JVM it stopped the large `String.join`, and counted 4,096 elements for a copy of a list.
After a million calls it counted none for the same copy, and let the same join allocate 400 MB: the compiler replaces such allocations with intrinsics, which ignore the instrumented bytecode.
As steps, those counts would differ between hosts and get correct domains excluded. Listing the two tested calls would leave the cause, and was not done. Another process was not attempted.
