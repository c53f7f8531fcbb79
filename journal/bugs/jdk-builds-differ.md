# Real builds of JDK 25 gave a jar different results

**Found** by a model that compared the images of Temurin 25.0.3 and of conda-forge's 25.0.1 and 25.0.2. [An earlier entry](host-reaches-jar.md#builds-of-the-jdk) had compared only their locale data and 24 expressions, and wrongly said that no real build differs.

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

## What remains

The other differences above, and those of every later build. Each way to stop a differing host from signing was checked against the three builds:

| a host refuses jars if | result |
|---|---|
| Its locale data has another digest | All 1,544 data files of `jdk.localedata` are equal, so it misses every real difference |
| Its classes have another digest | Over 190 files differ between 25.0.2 and 25.0.3, so each update would stop every object |
| A call enters a class that differs | `System` and `DigitList` differ, so an update would stop most jars |
| A self-test has another result | The expressions of `ServiceHostIndependenceTest` had found none of the five |

So only one JDK for all service processes is complete. Two ways are left to try: the service version names the image, or the release archive contains a runtime for the service process.
The second needs no protocol change, but an archive for each platform, and a release of Cordon for each security update of that runtime.
