# An inherited method was refused as `Object.wait`

A model found it while testing real processes. A jar that called an interface's default method `waitingPeriodDays` got a certified rejection.

**Cause.** `MethodOwners` follows only superclasses, so it named `Object` as the owner, and `ForbiddenCalls` matched the prefix `wait`.

**Fix.** The whole name must match. No other rule names `Object`, and no result of containment version 0 changes.

**Test.** A case of `ServiceContainmentTest.deterministicCodeExecutes` failed before the fix. The finder's reproduction script exits 0.

**Cost.** None known.
