# A multidimensional array was not metered

A model found this by testing real processes. One large matrix filled the heap and faulted the object.

## Cause

The instrumenter had no case for `multianewarray`.

## Fix

From [containment version](../containment-versions.md) 1, the elements of every dimension are steps, counted before the allocation.

## Test

`ServiceContainmentTest.elementsAreStepsFromContainmentVersion1` fails without the fix. The finder's reproduction script passes.

## Cost

None known.
