# Jars run in a deterministic JVM

## Problem

With [the heap restored](request-isolation.md#review), a request's steps still varied by a few between class loaders. A client could size a request to end at the step limit, and correct hosts then signed different results.
To exclude none of them, corroborators rejected all evidence with a request above half of that limit, which let a liar escape.

Separately, one JDK call could [fill the manager's heap](bugs/unmetered-copies.md), and 256 MiB of garbage in one request stopped its object.

## Options

| option | verdict |
|---|---|
| The log decides | Not built. With limits L < M < H, a host signs only below L, votes to accept below H and to reject above M. That is safe only if steps vary by less than the gaps, which nothing bounds. A decision also needs f + 1 domains, so 7 correct copies of 20 would need endorsers. |
| The step limit is a failure of the host | Safe, but every infinite loop would stop an object |
| Do not count `equals` and `hashCode` | They need a limit too, which has a boundary again. It also misses a table that the jar bundles. |
| Replace the jar's calls of `hashCode` | The JDK calls it too, as in `List.hashCode` and in its tables. A jar's list and an equal list of the JDK would get different hashes. |
| Constant identity hashes in the manager's JVM | Its own identity tables would need linear time, with the built-in service too |
| **A child JVM with constant identity hashes and a patched `java.base`** | Chosen. It changes no protocol, and a cluster without a jar never starts it. |

## Design

| varies between JVMs | in the service process |
|---|---|
| Identity hashes | 1, with `-XX:hashCode=2` and no class data archive. The process refuses to start otherwise. Enums and classes hash their names, and the jar's objects the order of their construction. |
| The iteration order of `Set.of` and `Map.of` | A constant salt |
| The order of `getDeclaredMethods` and `getDeclaredConstructors` | Sorted |
| The levels of a `ConcurrentSkipListMap` | Its seed is reset for each call |
| A thread's id and name | Constants. No call runs on a thread that ran an initializer. |

The JDK grows its string builders, lists and byte streams in one method, and allocates concatenations and joins in another. Under containment version 2, both reject a request whose buffer needs over 64 Mi elements.
That version no longer limits garbage, because that limit only protected the manager's heap, and could never be a result.

A call is repeated, with its writes discarded, if the process ends or its heap is full, since another object's request can be the cause. After three attempts the replica stops, and signs nothing.

Every containment version runs there, so an upgraded cluster needs no operator change. Only [heights of earlier releases](bugs/replay-after-upgrade.md) do not.

The child deletes its temporary directory when the parent ends. If both were killed, 228 KB stayed behind. The parent now locks a file in it, and the next parent deletes its user's unlocked directories (`ProcessDirectoryTest`).

`service check` repeats its requests in a service process that only interprets, to find results that depend on the compiler.

## What remains

| the service | effect |
|---|---|
| Keeps state in the JVM, or [breaks another rule](request-isolation.md#why-the-three-cases-are-closed) | Nondeterminism, as before |
| Branches on the name of a lambda's or a proxy's class, which has an address or a counter | The same. It is a rule now. |
| Runs on two JDK builds that call its methods a different number of times, as after a change of a sorting algorithm | Hosts could differ at the limit. Not observed: only 25.0.3 was run. |
| Keeps more live data than the process's heap, or stays in the JDK without taking steps | The object stops, without a wrong result. A full heap depends on the collector and on other requests, so it cannot be a result. |
| Hashes keys by identity and compares them in its own `equals`, as Guava's `Equivalence.identity().wrap` does | All keys collide, so a table of N takes about N² / 2 steps, and a large static one may not load within 20 s. Earlier releases allowed such keys, so the changelog lists this break. |

The last row was run once, at f526a699. `service check` passed with 4,000 keys and failed with 4,200, where that of 0.3.0 passed.

## Cost

Time for one call. Three alternating runs on three cores of a busy machine, each the last second of four.

| service | in the manager, µs | in the service process, µs |
|---|---|---|
| Returns its payload | 76 to 89 | 57 to 77 |
| One read and one write | 77 to 79 | 102 to 139 |
| Jackson reads and writes a record, as the constructor has | 460 to 532 | 341 to 406 |
| The same, with caches that every request fills | 4,277 to 6,286 | 1,952 to 3,234 |
| Reads a static `HashMap` of 100,000 entries | 7,829 to 10,337 | 1,399 to 4,577 |
| Adds 1,000 objects without `hashCode` to a `HashSet` | 168 to 191 | 2,217 to 5,155 |
| The same with 10,000 | 953 to 1,073 | 224,595 to 405,022 |

The socket replaces the former switch to a thread with a large stack. A read is a further round trip; a write or a charge is none while it cannot exceed the budget.
The gains of rows 3 to 5 may be the serial collector's, where the manager has G1; that was not isolated. The process adds 0.5 s to the first load, and had 150 MB resident with Jackson.

Two later changes, each measured in three runs:

| change | service | before, µs | after, µs |
|---|---|---|---|
| A hash from the order of construction (`HashInstrumenter`) | The set of 10,000 | 224,595 to 405,022 | 265 to 442 |
| Restoring fields by their offsets. A method handle for each took 60 ns, and Jackson has 2,688. | Jackson, as the constructor has | 341 to 406 | 70 to 127 |
| | The map of 100,000 | 1,399 to 4,577 | 462 to 582 |

The last runs alternated with the manager's JVM, which took 265 to 2,383 and 1,841 to 10,491 µs. One read and one write stay slower: 86 to 146 µs against 61 to 84.

## Faults

Five managers at 7142c2e2 served eight sequential counters. Every 7 s, one service process was killed, all five were, or one was paused for 4 s, three times each.
Every request got a receipt within its 20 s, no increment was lost or repeated, and no host was sanctioned. That was one run, by the model that wrote the code.

## Mistakes

- Two earlier entries rejected a process for the cost of its round trips. A call already paid as much for the switch of threads.
- `HeapSnapshot` used identity tables itself, so the jar with 100,000 entries no longer loaded within 20 s. `IdentitySet` hashes addresses instead.
- Tests that measured this JVM's allocations, or read its loggers, kept passing after the jar had left it.

## Changed tests

| test | change |
|---|---|
| `correctHostsAgreeOnRequestsAtTheStepLimit`, `anUnlistedJdkCallStopsAtTheAllocationLimit` | No longer expected failures |
| The tests of allocated bytes, `objectsOfTheWholeJvmAreNotRestored`, `aBlockedInitializerDelaysOnlyCallersThatMayBlock` | They observe the service process, with the same limits |
| `ServiceCheckTest.anIdentityHashIsDetected` | Such a hash is now deterministic. A counter in the system properties takes its place, with the same assertion. |
| The loop over `BigInteger.add` in `ServiceCheckTest` | A rejection, where it stopped the object. A thrown `OutOfMemoryError` covers that outcome. |
| The failed service of `OperationsIT` | Its huge `Collectors.joining` is now a rejection. An array beyond the heap takes its place, with the same assertions. |
| The steps of Jackson and protobuf | Also compared across a restart of the process |
