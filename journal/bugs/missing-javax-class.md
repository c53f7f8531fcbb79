# A missing javax class stopped the object

A model found this by testing real processes. A request that reached an unbundled class of `javax.xml.bind` faulted every replica.

## Cause

All of `javax` and `com.sun` counted as the JDK, whose classes may be missing on one host only.

## Fix

`ClassFailures` lists the JDK's packages under those names.

## Test

`ServiceContainmentTest.aMissingClassIsAResultUnlessTheJdkHasItsPackage` fails without the fix, and compares the list with the running JDK. The finder's reproduction script passes.

## Cost

None known.
