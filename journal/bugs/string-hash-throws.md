# In a jar, the hash of a string outside Latin-1 threw

**Found** by a model at 51d44e37, with no fault. A jar put `Wałęsa` into a `HashSet`, and the request was rejected. A jar that caught the exception got another result on the host that compiled it first, whose domain was excluded.

**Cause.** The patched `Class.hashCode` hashes a name while the JVM starts. That initializes `ArraysSupport` before `System` has published its `JavaLangAccess`, so the field `JLA` stays null. The optimizing compiler's intrinsic does not read that field.

**Fix.** `JdkPatch.bypassAccessField` makes each use fetch the object. Hashing the name with a loop was not built, because it would lose the cached hash at each lookup of a class.

**Test.** `ServiceIsolationTest.aStringOutsideLatin1HasItsSpecifiedHash`, under each containment version.

**Cost.** One static call for each character, until the code is optimized. Not timed.

## Replays of 0.4.0

A request that optimized code had confirmed was rejected by a replay, which lost access to its writes. The reverse could happen too, once the replay's JVM was warm.

That process now has no intrinsic for the hash, and each call's `ReplayMode` decides whether it throws. By default it does. If that contradicts the signed header, `LegacyReplay` lets it work in all calls,
in all calls from each index on, in all calls before each index, and in each call alone.

**Tests.** In `ServiceCacheEvidenceTest`: `aReplayFindsASignedResultThatNeededAnOptimizedStringHash`, which was an expected failure, `aReplayFindsABatchDuringWhichTheStringHashWasOptimized`
and `aReplayRepeatsTheFailureOfAStringHashAfterTheJvmHasOptimizedIt`. Today's process stands in for the optimized code; no real 0.4.0 was run.

**Strings of one character.** A model upgraded a real 0.4.0 and found that no copy could repeat a batch with words of one and of several characters. The JDK hashes one character outside the intrinsic, so that threw in optimized code too, and the replay let it work. It now throws in every mode.
`aReplayRepeatsTheFailureOfAStringHashAfterTheJvmHasOptimizedIt` failed without that. The first such string can also deoptimize the code, which the second case of `aReplayFindsABatchDuringWhichTheStringHashWasOptimized` covers.

**What remains.** A batch in which one call site was optimized and another was not, unless one of those patterns matches it. A copy that signed nothing replays the rejection.

## Initializers

A model activated a jar on an optimized, real 0.4.0 whose static initializer hashed `μg`. A replay ran initializers only with the throwing hash, so no mode repeated a request that used that class.

**Fix.** If the hash throws while a jar loads, `ReplayInstances` creates a second pool on demand, whose initializers have the working hash. `LegacyReplay` repeats its patterns with that pool.
If the service cannot be constructed with the throwing hash, that pool is the only one. An interned literal then keeps its hash for the other modes, as it did in the JVM of 0.4.0.

**Tests.** `ServiceIsolationTest.aReplayWithTheOptimizedStringHashUsesItInInitializersToo`, which was an expected failure, and `InitializerReplayTest`.

**Cost.** One more load of such a jar, at the first contradiction. The search's 16,384 calls are shared by more variants.
