# Allocation inside the JDK crashed managers

A model found this by testing real processes. A stream that collected 100 million numbers filled the heap, and another thread's `OutOfMemoryError` ended a manager.

## Cause

The meter ran only in the jar's code, and the pipeline had none.

## Fix

From [containment version](../containment-versions.md) 1, each element of a stream's source or of `Collections.nCopies` is a step, so both limits apply.

The size argument of `ByteBuffer.allocate`, `String.repeat`, `Arrays.copyOf` and the common constructors with a capacity is counted as steps before the call.
A length that a client controls therefore gives a rejection.

This is partial. A JDK call that is not in that list, such as `String.replace`, can still allocate without a limit. A thread cannot be stopped from outside, so the general fix
is a process for the service, which was not attempted.

## Test

`ServiceContainmentTest.aStreamStopsAtTheAllocationLimit` and `elementsAreStepsFromContainmentVersion1` fail without the fix. A [later fix](indirect-sized-calls.md) covers more calls.
The finder's reproduction script passes: the object stops, and no manager exits.

## Cost

A stream of more than 8,388,608 elements is rejected.
