# A recursion through `flatMap` stopped its object

A model found it while testing real processes. One request that flattened a cyclic tree with streams faulted the object.

**Cause.** Each method of the jar returns its stream before the JDK consumes it, so the call depth never grew. The stack overflowed, which is a failure of the host.

**Fix.** Under containment version 1, a stream that `flatMap` is consuming counts as a frame and a step.

**Test.** `ServiceContainmentTest.aRecursionThroughLazyStreamsIsRejected` failed before the fix. The finder's reproduction script exits 0.

**Cost.** A close handler for each inner stream, which was not measured.
