# A `WeakHashMap` survived its request

**Found** by a model, on five managers at 489c700d. A service cached its reads in a `WeakHashMap`. After `set_service` to another jar and back, three confirmed increments were overwritten.
The cache also applied a rejected write, and changed the steps of a request at the limit, which excluded a correct domain.

**Cause.** The instrumentation replaced the class by a subclass of the manager's. `HeapSnapshot` skipped every object of the manager's class loader, and so the map's content.
That rule dated from when jars ran in the manager's JVM. The only test had a local map.

## Fix

The snapshot has no rule about class loaders any more. It skips only what two instances both reach, and the JVM's own fields. Reading its other exceptions found more state that survived:

| state | now |
|---|---|
| A proxy of the manager's class loader; an object of `cordon-api`, such as an exception | Restored |
| The fields of a jar's subclass of `PhantomReference`, `ClassLoader` or `Thread` | Restored |
| A final instance field that reflection sets; the flag of `setAccessible` | Restored |
| A reference from `newWeakHashMap`, reflection or the JDK, which a collection could clear during a request | The constructor of `Reference` retains each referent until the call ends. No class is replaced. |

## The upgrade

| option | verdict |
|---|---|
| Restore everything in all heights | Not built. A replay of 0.4.0 would contradict its signed result, and be evidence against the correct signers. |
| Only containment version 3 restores everything | Not built. An upgraded cluster would lose writes until operators apply `set_service`. |
| **The order entry says which rules apply** | Chosen. From protocol version 5, the entries of a jar below containment version 3 have `isolates_requests`. Other entries and their hashes are unchanged. |

A height of 0.4.0 replays with the leak, in a JVM of its own, and is [no evidence](replay-after-upgrade.md#evidence).

**Tests.** `ServiceIsolationTest.eachRequestStartsFromTheInitialState` and `aGarbageCollectionEvictsNothingDuringARequest`,
`ServiceCacheEvidenceTest.onlyAHeightOfRelease040KeepsTheEntriesOfAWeakMapAndIsNoEvidence`, `ContainmentVersionTest`.

**Cost.** Each request also restores the final fields of the jar's long-lived objects. A lie about a height of 0.4.0 cannot be proven after the upgrade.

**Mistake.** The first hook in `Reference` called a class of the class path. Loading that class creates references, so the process overflowed its stack at the start.
