# JDK calls with a size escaped the meter

**Found by** a model that tested [the metering of sized allocations](jdk-allocation.md) on real processes with heaps of 1 GiB. A length from a request that reached `Arrays.copyOfRange`,
`ensureCapacity`, or `repeat` of a long string threw `OutOfMemoryError`, which stopped the object.

**Cause.** The list of metered calls lacked the first two, and `repeat` counted repetitions, not characters.

**Fix.** Ranges and repeated characters are steps, as are the sizes of further overloads, constructors and factories of the same kind. `ensureCapacity`, `setLength` and `setSize` count only a size
above the step limit: loops call them with the current length, and would otherwise be charged quadratically. The list remains partial. Method references were [metered later](indirect-sized-calls.md).

**Tests.** Nine new cases of `ServiceContainmentTest.elementsAreStepsFromContainmentVersion1` failed without the fix. Three tests that caused an `OutOfMemoryError` with these calls now use `String.replace`,
with the same assertions. One of them, in `OperationsIT`, was already failing because `repeat` was metered.

**Cost.** These calls take more steps. Containment version 1 is new in this release, so no released result changes.
