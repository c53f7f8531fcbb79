# An exception's message differed between hosts

A model found this by testing real processes. A service returned the message of a caught exception, and a correct domain was excluded.

## Cause

Optimized code throws preallocated exceptions without a message, and each host compiles at another time.

## Fix

Managers and all commands run with `-XX:-OmitStackTraceInFastThrow`.

The message of a `ClassCastException` had the same fault: it includes the identity hash of the jar's class loader. From [containment version](../containment-versions.md) 1,
the jar's handlers receive it without that part.

## Test

`ManagerJvmTest.optimizedCodeKeepsTheMessagesOfExceptions` and `ServiceContainmentTest.aCaughtFailureIsTheSameAtEveryUseAndInEveryClassLoader` fail without the fixes. The finder's reproduction script passes.

## Cost

Frequent implicit exceptions are slower; this was not measured. A JVM option cannot follow the service version, so a 0.2.0 host can still lose a message until it is upgraded.
