# A failed static initializer made an object unrecoverable

A model found this by testing real processes. The first request that reached the class was rejected with a receipt. The next one, and every replay of the first, faulted the object. Jackson, Guava and protobuf faulted it at once.

## Cause

The JVM throws the initializer's own error at the first use and another one later, and only the first counted as a result. The libraries read the clock, the environment
or the processor count in initializers.

## Fix

Later uses get the first use's rejection, in every containment version. Making both a failure of the host would have made existing receipts impossible to replay.

From [containment version](../containment-versions.md) 1, this holds for any failure that lies in the jar, and handlers see one error at every use. An initializer that lacked memory or stack never
gives a result. Initializers and the constructor get constants for the clock, the environment and the processor count.

## Test

`ServiceContainmentTest.anInitializerThatLacksAClassRejectsEveryRequest` and `anInitializerThatLacksMemoryNeverGivesAResult` fail without the fix. The finder's reproduction script passes.
A jar with the three libraries passes `service check`, with its `ObjectMapper` in a field. The first attempt missed protobuf's `System.getenv()` without arguments.

## Cost

`new ObjectMapper()` inside a request reads the clock, and is rejected.
