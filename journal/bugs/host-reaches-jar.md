# The host reached a jar through the JDK's own code

**Found** by models, on five managers at 489c700d. Five services that broke no documented rule got a correct domain excluded, or their object stopped at a replay.
They used `SimpleDateFormat` with `yy`, a stack trace, the bits of a NaN, the default charset, and a named time zone across a patch update of the JDK.

**Cause.** The instrumentation lists the methods that a jar may not call. The JDK reads the same inputs in methods that no list names.

## The sources

| source | how it reached a jar | closed by |
|---|---|---|
| Wall clock | `SimpleDateFormat`, `Properties.store`, zip entries, log records | The patch scans all of the JDK's classes for the two native clocks. They read the log time, and a constant in initializers. |
| Entropy | A cipher's IV, key generators, ECDSA | `SecureRandom` throws. A seeded one would give predictable nonces. RSA's blinding, which changes no result, has an exempt instance. |
| | `new Random()`, `ThreadLocalRandom`, as in `isProbablePrime` | Constant seeds, reset for each call |
| Compiler | The frames of native methods; the lines of the JDK and the manager | `Throwable` and `StackWalker` show only the jar's frames, [at their usual indices](stack-trace-indices.md) |
| | The sign and payload of a NaN | The two raw conversions are canonical, and so are the buffers' bulk copies. `copySign` and `floatToFloat16` are no intrinsics. |
| Processor | `Math.sin` and the like inside the JDK; the processor count | No intrinsics; one processor |
| Host | The default charset; system properties; `Runtime.version` | Fixed options; constants |
| | The address in a lambda's class name | Removed in `Class.getName` |
| | The locale's charset, the working directory and a file's type, in `Path` | [Constants](host-reaches-path.md) |
| Collector | Weak references; finalizers | [Retained](weak-map-survives-request.md); disabled |
| Other requests | A future that stores an `OutOfMemoryError` | It ends the call without a result |
| JDK's data | Zone rules and currencies, which patch releases change | `cordon-manager` has `tzdb.dat` and `currency.data` of Temurin 25.0.3, unchanged |
| | Unicode and locale data, algorithms | Containment version 3 runs only on JDK 25 |
| | zlib, which distributions replace | `Deflater` throws. Decompression has one result. |

What only selects one of the possible results applies to every new height from containment version 1, so an upgraded cluster needs no operator change for it. The refusals need version 3.
Heights of 0.4.0 replay in a process without this patch.

## Options

| option | verdict |
|---|---|
| Make `System.currentTimeMillis` a Java method | Not built. The JVM registers it with `arraycopy`, and by reading fails unless it is native. |
| Replace the callers of `doubleToRawLongBits` | Not needed. The JVM links that method by name, so the native one can stay as a private overload. |
| Rewrite classes in an agent | Not built. The JVM ignores a transformer's failure, and would load the unchanged class. |
| Refuse named zones | It would break services that follow the manual |
| Record the JDK's build in the service version | Every security update would need an operator change, and an outage while builds are mixed |

**Test.** `ServiceHostIndependenceTest` compares 24 expressions between optimized code and an interpreting host with another charset, zone and locale, at a later time.
With `CORDON_OTHER_JDK`, that host runs on another build. It passed with Temurin 25.0.3 against 25.0.1 of conda-forge.

**Cost.** A manager's first service process starts later, because a further JVM scans the JDK. Zone rules follow Cordon's containment version, and not the JDK.

## Timed waits

`Condition.awaitNanos` returned its remaining time by the host's monotonic clock, and a timed acquisition called a jar's `tryAcquire` a varying number of times.
`TimedWaitPatch` gives `java.util.concurrent` a clock for each service thread: a reading takes 1 ns, and a park its timeout. The park itself still happens.

| other option | verdict |
|---|---|
| A constant clock | Waits would not end |
| Only parks advance it | Not built. Below about 1 µs the JDK spins without a park. |
| Clamp the result of `awaitNanos` | Not built. It leaves the number of callbacks. |
| Refuse timed waits | Not built. It needs a new containment version, and rejects a `tryLock` that never waits. |

It selects one of the results that were possible, so it needs no new containment version. `ServiceHostLeakTest` covers the remaining time, a spin and the callbacks.

## What remains

- The name of a proxy class, and state in the JVM, which are rules.
- [Builds of the JDK](jdk-builds-differ.md#what-remains), if the service version names none. Two further options were rejected: a header that names its host's build, because a liar would name one that nobody has, and a self-test, which finds only what its author foresaw.

## Changed tests

Two tests made a host differ through a system property, which is now a constant. They read the JDK's private copy instead, with the same assertions:
`ServiceCheckTest.aDifferenceOfTheOtherJvmIsDetected` and `OperationsIT.anExclusionRecordOutlivesItsServiceVersionAndEveryHostKey`.
