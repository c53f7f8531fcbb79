# Every request starts from the same heap

## Problem

A jar's step and depth limits decide results, and the work of filling a cache counts. So one request could exceed a limit on a restarted host and not on its peers.
[Four guards](bugs/cache-excludes-domain.md) each closed one case. A review left three: a rolled-back disk, a jar that 0.2.0 activated, and all signers restarting before a checkpoint.

## Options

| option | verdict |
|---|---|
| Forbid writes to static fields and older objects | Not built. The JDK's collections are not instrumented, so a barrier misses `HashMap.put`. Refusing such fields at load refuses Jackson, Guava and protobuf, which 0.3.0 documents. |
| A new class loader for each request | Exact. Measured earlier at 2.1 to 4.5 ms for the counter and 79 to 107 ms with Jackson. |
| A new class loader for each batch, or only after a request that changed a field | Not built. Jackson changes fields in every request, and batches have a few requests, so a core would execute about ten a second. |
| The log decides an exceeded limit | Not built. A host with a filled cache still signs a success, and 20 copies with 13 faulty have no two intersecting quorums. A gap between two limits restores that only if the cache's work is bounded, which is the old margin again. |
| **Restore the jar's heap after each request** | Chosen. Classes stay loaded and compiled. |

## Design

`InstancePool` gives each call a class loader that no other call is using. Loading constructs the service, and then initializes every class with static state, in the order of their names.
`HeapSnapshot` records each mutable field and array that the service and the static fields reach, inside the JDK's objects too, and writes them back after the call.

Some reachable objects belong to the whole JVM, such as a logger. A list of such types would be incomplete, so the jar is loaded twice, and what both instances reach is not restored.

Lazy initializers were rejected on paper. One that runs inside a request sees that request's changes, and can change older objects, so the heap would depend on the order of first uses.

| state outside the snapshot | treatment |
|---|---|
| `ThreadLocal`, `ClassValue`, `ResourceBundle` | Entries are removed after each call |
| Weak and soft references, `WeakHashMap` | Referents are retained during a call and by the snapshot, and no reference has a queue. So the collector's timing changes nothing. |
| The JDK's copy of an enum's `values()` | Filled at load, because that call counts steps |
| System properties, security providers, default locale, classes defined at run time, the jar's own bootstrap methods | Refused under containment version 2 |

Apart from [heights of earlier releases](bugs/replay-after-upgrade.md), the snapshot applies to all containment versions: a host of any release could have been restarted before any request, so it selects one of the executions that they allowed.
Version 1 keeps its second attempt, now deterministic, so that replays agree with 0.3.0's receipts. Version 2 has one attempt.
The run in a new class loader and the verifiers' `CacheCheck` are deleted, so a liar no longer escapes through a request that exceeds a limit.

## Why the three cases are closed

The heap at the start of a call is the result of a fixed sequence of initializers, whose clock, environment and locale are constants. No other thread runs the instance's code during the call.
So the steps, the depth and the result are a function of the jar, the request and the state. A replay after a rollback or a restart therefore repeats the signed header, under every containment version.

That argument needs a service whose *control flow* is deterministic. These remain, and each breaks a rule of 0.3.0's `docs/writing-a-service.md`:

| the service | rule of 0.3.0 |
|---|---|
| Keeps state in the JVM: a logger, native memory, interned strings, `System.getProperties()`, a finalizer, a final field that it sets by reflection, or, before version 2, a registered provider | No mutable fields, threads or system properties |
| Branches on an identity hash, also in a hash table that it bundles, such as Guava's `ImmutableSet` of enums. Its steps then differ by the probes. | No random numbers. 0.3.0 named only such a table's iteration order; the lookups are named now. To reach the limit, a client must also control a loop that does not charge the budget in proportion. |
| Creates a weak reference by reflection, or before version 2 by a method reference, and reads it after its referent is unreachable in the same request | Be deterministic |
| Recurses to between about 10,000 and 30,000 frames under version 0, where the JVM's stack overflow is a result | No recursion whose size the client controls. 0.3.0 says that a recursion can differ under that version, and that `set_service` leaves it. |

## Review

A model that wrote none of this code agrees that the three cases are closed for caches. It **does not agree** that the remainders need a service that breaks 0.3.0's rules.
These are the steps of one request in five class loaders:

| the request | steps |
|---|---|
| Jackson 2 reads and writes a record as a string | 53,816 in four, 53,819 in one |
| The same as bytes, after the initializer has done so | 15,625 in four, 15,627 in one |
| Seven lookups in the JDK's `Set.of`, of records that hold an enum | 44, 45, 46, 47, 50 |
| Protobuf; Jackson's `readTree`; Jackson with bytes and empty caches | Equal |

One step suffices. A service that parses as many records as the client asks for reaches the limit with about 540 of the second row, and no rule says how much it must charge for each.
A client finds the last accepted size by bisection, in 24 requests. In a test, one correct host then built valid evidence against another.

`StepLimitObserver` ([since replaced](bugs/replay-after-upgrade.md#evidence)) made accusers and corroborators reject evidence with a request above half of the step limit. So a liar escapes again in such a batch, which P3 allows. Hosts whose steps differ by a factor of two are not protected.
The disagreement itself stayed open until [jars got their own JVM](service-process.md): every threshold has a boundary, and the JDK's own uses of identity hashes cannot be instrumented.
It needs only a hostile client, and may have a fix: with the heap restored, steps differ little, so the gap between two limits of the fourth option could work.

A second request also saw what the first had left in a jar's subclass of `Thread`, in a `MutableCallSite`, and in a `Field`'s accessible flag. 0.3.0 forbade mutable fields, and the rules name the first two now.
Under version 0, a jar no longer loaded if the initializer of an unused class threw an `Error`. That is fixed, except for a `VirtualMachineError`.

## Cost

Time for one call, including the switch to the service's thread. Three alternating runs on three cores of a busy machine, each the last 1.5 s of 6 s.

| service | 0.3.0, µs | with the snapshot, µs | load before and after, s |
|---|---|---|---|
| Returns its payload | 67 to 92 | 63 to 68 | 0.1 to 0.2; 0.2 to 0.3 |
| A Guava cache | 48 to 102 | 132 to 145 | 0.1 to 0.3; 0.9 to 1.2 |
| Jackson reads and writes a record, as the constructor has | 34 to 82 | 259 to 328 | 0.6 to 1.0; 1.0 to 1.3 |
| The same, with caches that every request fills | 30 to 85 | 1,263 to 2,133 | 1.1 to 1.9; 1.8 to 2.5 |
| Reads a static `HashMap` of 100,000 entries | 56 to 79 | 12,509 to 18,320 | 0.05; 0.6 to 0.7 |

The last row is the price of having no write barrier. The built-in service is not instrumented, and pays nothing.
Writing the JDK's private fields needs `sun.misc.Unsafe` once, to obtain a lookup. One unused initializer of Guava logs a warning at each load.

## Mistakes

- The first traversal followed boxed primitives. Reading `Integer.value` boxes a new `Integer`, so it never ended.
- The JDK's class file API merges two adjacent method transforms and their filters, which silently disabled one.
- `Proxy.h` is not final, so a proxy's handler was not restored until a test showed it.

## Tests

`ServiceIsolationTest` keeps state in 13 ways under each containment version, and compares the exact steps of a request to Jackson and protobuf before and after others. These existing tests changed:

| test | change |
|---|---|
| `aCacheDeeperThanTheMarginDoesNotChangeARequest` | It expected a success with either cache. Both executions are now rejected, because neither has a filled cache. |
| Two cases of `ServiceCacheEvidenceTest` | They asserted that hosts differ and that the evidence is refused. Now hosts agree, and a lie is evidence. |
| `anInitializerThatLacksMemoryNeverGivesAResult` | The load fails, where the first request did |
| `aBlockedInitializerDelaysOnlyCallersThatMayBlock` | It releases two permits, for the two class loaders |
| `ServiceCheckTest.aMutableFieldIsDetected` | Such a field is now deterministic. An identity hash takes its place, with the same assertion. |
