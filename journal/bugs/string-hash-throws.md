# In a jar, the hash of a string outside Latin-1 threw

**Found** by a model at 51d44e37, with no fault. A jar put `Wałęsa` into a `HashSet`, and the request was rejected. A jar that caught the exception got another result on the host that compiled it first, whose domain was excluded.

**Cause.** The patched `Class.hashCode` hashes a name while the JVM starts. That initializes `ArraysSupport` before `System` has published its `JavaLangAccess`, so the field `JLA` stays null. The optimizing compiler's intrinsic does not read that field.

**Fix.** `JdkPatch.bypassAccessField` makes each use fetch the object. Hashing the name with a loop was not built, because it would lose the cached hash at each lookup of a class.
Heights of 0.4.0 replay without the fix, so that their rejections remain.

**Test.** `ServiceIsolationTest.aStringOutsideLatin1HasItsSpecifiedHash`, under each containment version.

**Cost.** One static call for each character, until the code is optimized. Not timed.

## What remains

If optimized code of 0.4.0 hashed such a string in a confirmed request, a replay that is not yet optimized throws instead. The backup of the upgrade restores without a replay.
`ServiceCacheEvidenceTest.aReplayFindsASignedResultThatNeededAnOptimizedStringHash` is an expected failure. No fix was tried.
