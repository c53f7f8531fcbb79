# Hiding the JDK's directory broke jars of earlier releases

**Found** by a model at 5b557cb8, before any release. It upgraded a real 0.4.0 in place with a jar that bundles spring-core 6.2.11. No manager loaded the jar, so no request got a receipt.

**Cause.** [The patch that hides the JDK's files](host-reaches-files.md#the-jdks-own-files) applied to containment versions 1 and 2 too, which share a process with version 3. `ModuleFinder.ofSystem()` in a static initializer found no image, and its `InternalError` failed the load.
A review of each use of that directory in `java.base`, and of the commit's other patches, found two more changes for those versions: an empty default trust store, and a null code source of Cordon's classes.

**Fix.** The service process creates the finder, which the JDK caches, before it replaces its properties. Only version 3 hides `cacerts` and code sources. The JDK's cache of the trust store is bypassed, because a concurrent call could get the other version's certificates from it.

**Tests.** In `ServiceHostIndependenceTest`: `aJarWhoseInitializerListsTheSystemModulesLoads` and `containmentVersion2StillReadsTheInstallation`. Both failed without the fix.

**Cost.** The finder's creation at each start of the process, and a read of `cacerts` at each use of the default trust store under versions 1 and 2. Not timed.

## Certificate lists and proxies

The JDK reads six more sources once for the process. A model listed them by reading, and another tested each on a copy of the JDK with edited files.

| source | before | now |
|---|---|---|
| `blocked.certs`; the anchors of `jdkCA` constraints | Under versions 1 and 2, a jar **accepted a certificate** that 0.4.0 rejects | The process reads the JDK's lists, and each lookup ignores them only under version 3 |
| `net.properties` | The opposite of the reading: the process loads it for its own socket, so under version 3 **`ProxySelector` showed the host's proxies** | Under version 3 it selects no proxy |
| `currency.properties`, the cryptographic policy, a module's version | No override, unlimited, `25` | Unchanged. An unedited first build of JDK 25 has these values, so they only select one of the possible results. The host's would let correct hosts differ. |

A cluster whose hosts all have the same edited currencies or policy therefore loses those edits for new heights, as it loses those of `java.security`.

**Tests.** In `ServiceHostIndependenceTest`, `earlierContainmentVersionsObeyTheCertificateListsAndProxiesOfTheJdk` and the expression `proxy` failed without the fix. `containmentVersion2HasOneCurrencyTablePolicyAndModuleVersionOnEveryHost` covers the last row.

Four managers of a real 0.4.0 rejected a blocked certificate. After an upgrade in place they accepted it without the fix, and rejected it with the fix. They then served under version 3, and after a restart.
