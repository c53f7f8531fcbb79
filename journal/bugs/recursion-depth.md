# An infinite recursion ended differently on warm and cold hosts

A model found this by testing real processes. A recursion that read the store overflowed the stack on one host and exhausted the budget on the others. A correct domain was excluded.

## Cause

The size of a frame depends on the compiler, yet a stack overflow was a signed result.

## Fix

From [containment version](../containment-versions.md) 1, the meter counts the jar's frames and rejects a request at depth 256. A real overflow is a failure of the host, even if the service
catches it, and so is a caught `OutOfMemoryError`. One status for both outcomes would not have covered a finite recursion that fits only compiled frames.

The first limit was 400. Of three recursions through the JDK, one then overflowed a stack of 768 KiB, too near the default of 1 MiB. Larger stacks
would change the results of version 0. A [later fix](depth-limit-and-caches.md) raised the limit to 32,768, on separate threads.

## Test

`ServiceContainmentTest.recursionReachesTheDepthLimitBeforeTheInterpretersStackEnds` and `aCaughtFailureOfTheHostGivesNoResult` fail without the fix. The finder's reproduction script passes.

## Cost

Deeper recursions are rejected. An overflow inside the JDK stops the object, where it was a rejection. Each return calls the meter; this was not measured.
