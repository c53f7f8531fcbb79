# Hiding the JDK's directory broke jars of earlier releases

**Found** by a model at 5b557cb8, before any release. It upgraded a real 0.4.0 in place with a jar that bundles spring-core 6.2.11. No manager loaded the jar, so no request got a receipt.

**Cause.** [The patch that hides the JDK's files](host-reaches-files.md#the-jdks-own-files) applied to containment versions 1 and 2 too, which share a process with version 3. `ModuleFinder.ofSystem()` in a static initializer found no image, and its `InternalError` failed the load.
A review of each use of that directory in `java.base`, and of the commit's other patches, found two more changes for those versions: an empty default trust store, and a null code source of Cordon's classes.

**Fix.** The service process creates the finder, which the JDK caches, before it replaces its properties. Only version 3 hides `cacerts` and code sources. The JDK's cache of the trust store is bypassed, because a concurrent call could get the other version's certificates from it.

**Tests.** In `ServiceHostIndependenceTest`: `aJarWhoseInitializerListsTheSystemModulesLoads` and `containmentVersion2StillReadsTheInstallation`. Both failed without the fix.

**Cost.** The finder's creation at each start of the process, and a read of `cacerts` at each use of the default trust store under versions 1 and 2. Not timed.

**What remains.** The JDK reads these once for the process, so new heights of versions 1 and 2 have the values of version 3: `blocked.certs`, the anchors of `jdkCA` constraints, `net.properties`, `currency.properties`, the cryptographic policy and the versions of modules. Replays of earlier releases run in other processes, without that patch.
