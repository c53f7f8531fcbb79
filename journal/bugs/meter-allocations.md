# The meter's own allocations stopped an object

**Found by** a model, testing real processes with heaps of 512 MiB. One request with 6,000,000 calls of `BitSet.set`, or 100,000 reflective calls of `String.length`, faulted its object.
Release 0.2.0 executed both.

**Cause.** The check of a sized JDK call boxed its arguments into an array, and that of a reflective call built and matched the method's name each time.
Both counted toward the service's allocation limit, which gives no result.

**Fix.** Sized calls pass their arguments unboxed, and the rules for a reflective JDK target are cached. The charges in steps are unchanged.

**Test.** All three cases of `ServiceMeterTest.checkingAJdkCallAllocatesNothing` failed without the fix. The finder's reproduction script exits 0 for both requests.

**Cost.** One cached rule for each reflective target. The time was not measured.
