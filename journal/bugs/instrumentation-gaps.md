# Calendars, threads and method references escaped the instrumentation

A model found this by testing real processes. `Calendar.getInstance()` read the clock, `Math::exp` differed from `StrictMath`, and subclasses of `Thread` and parallel streams ran.

## Cause

The list of forbidden calls lacked entries, it was matched against the class that a call names and not the one that declares the method, and method references were not rewritten.

## Fix

From [containment version](../containment-versions.md) 1, inherited methods are resolved, method references are rewritten, and the list has calendars, parallel and asynchronous calls, timers and more
sources of random numbers. The context class loader is the jar's.

## Test

`ServiceContainmentTest.aRejectionAppliesFromContainmentVersion1` and `deterministicCodeExecutes` fail without the fix. Both of the finder's reproduction scripts pass.

## Cost

A request that creates a current calendar is rejected even if it then sets the time. The list remains a list. [Reflection](reflective-calls.md) was added later.
