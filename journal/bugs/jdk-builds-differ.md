# Real builds of JDK 25 gave a jar different results

**Found** by a model that compared the images of Temurin 25.0.3 and of conda-forge's 25.0.1 and 25.0.2. [An earlier entry](host-reaches-jar.md) had compared only their locale data and 24 expressions, and wrongly said that no real build differs.

**How it showed.** At 9c60f6a0, one member of five managers ran on 25.0.2 and the others on 25.0.3. A jar stored `new DecimalFormat("0.000").format(0.0005)`, and that member's domain was excluded.

**Cause.** Updates of the JDK correct results:

| expression | 25.0.1 | 25.0.2 | 25.0.3 | fixed |
|---|---|---|---|---|
| That format | `0.000` | `0.000` | `0.001` | Yes |
| `GregorianCalendar.roll` by 24 hours, from 5:00 | 6:00 | 6:00 | 5:00 | Yes |
| The hash of a `SimpleTimeZone` | 0 | 94454 | 94454 | No |
| Changing a list that a `CookieStore` returns | Succeeds | Throws | Throws | No |
| The number of the security providers' algorithms | 364 | 364 | 365 | No |

The sources also differ in the clone of a `CompactNumberFormat`, the deserialization of a `CopyOnWriteArraySet` and checks of certificates, and the classes in XPath and XSLT. Those were not run.

**Fix.** On builds before 25.0.3, `BackportPatch` gives new heights the first two results of 25.0.3. It changes no later build, and no replay of an earlier release. It was not run on the first build, 25.

**Test.** The expressions `rounding` and `roll` of `ServiceHostIndependenceTest`. With `CORDON_OTHER_JDK` at 25.0.2 they failed without the fix, and with it they pass on both earlier builds. On 25.0.3 alone they do not exercise the patch.
The five managers then excluded nobody.

## The service version names the build

The other differences above remained, and those of every later build. Each way to stop a differing host from signing was checked against the three builds:

| a host refuses jars if | result |
|---|---|
| Its locale data has another digest | All 1,544 data files of `jdk.localedata` are equal, so it misses every real difference |
| Its classes have another digest | Over 190 files differ between 25.0.2 and 25.0.3, so each update would stop every object |
| A call enters a class that differs | `System` and `DigitList` differ, so an update would stop most jars |
| A self-test has another result | The expressions of `ServiceHostIndependenceTest` had found none of the five |

So only one JDK for all service processes is complete. From protocol version 6, a service version has `jdk_digests`, the SHA-256 of `lib/modules`.
A manager runs the jar on its own JDK or on one in `services/`, and without a match it executes nothing. It selects the JDK for each connection, and checks the image again after a process has started.
It copies its own JDK there, so a package update does not remove it. Commands sign nothing, and fall back to their own JDK, so a lost build blocks no restore.

| other option | verdict |
|---|---|
| A runtime in the release archive | Not built. It needs an archive for each platform, and a release for each security update. |
| Name the version, such as 25.0.3 | Not built. It misses a vendor's patches. |
| A digest of the portable classes only | Not built. We had no two vendors' builds of one version to check it with. |
| Hard links in place of the copy | Not built. A `chown` of the host directory would change the system's JDK. |

**Test.** `ServiceJdkTest` changes a month's name in a copy of the JDK. It replaces the expected failure `aBuildOfTheJdkWithOtherLocaleDataHasTheSameResult`, which demanded the same result of that copy: now a version gets the result of the build that it names, or none.

**Check.** Four managers on Temurin 25.0.3, in one run. `prepare` refused a version that named conda-forge's 25.0.2. With that JDK on three hosts and `--force`, those signed, and the fourth logged both digests.
After a `set_service` back to 25.0.3, each host had made its copy, of 178 MB, and no domain was excluded. No package manager replaced a running manager's JDK.

**Cost.** About 200 MB on each host for each build. A security update reaches the jar only with `set_service`. The digest omits the JDK's native libraries.

## The log names the build of an upgraded cluster

A version that an earlier release activated names no build. The activation of protocol version 6 cannot choose one: it sees the blocks of only f + 1 domains, of which f can lie.
So each host reports its installed build every 2 s while none is named (`JdkReporter`). The log names a build once all running hosts of Q domains have reported it (`JdkElection`), in a new configuration.

| rule | verdict |
|---|---|
| Each validator reports its own build | Not built. The other hosts of its domain can have another, and would all stop. |
| The build of the most domains | Not built. It can stop more than f domains, and so the cluster, without an operator's decision. |
| **Q domains, with all their running hosts** | Built. If the reports are true, at most f domains stop. Hostile domains can help to name a build that only f + 1 correct ones have, but only if the correct ones differ. |

`ContainmentVersionTest.theLogNamesTheJdkOfAQuorumOfDomains` covers five mixtures. Four real managers with one build had named it in a backup about 15 s after their upgrade from 0.2.0. No real cluster with two builds was upgraded.

## What remains

- No build is named while none has Q domains, or in the first seconds after the upgrade. Every choice would then stop more than f domains.
- Operators who list several builds, as two architectures need, vouch that they agree.
