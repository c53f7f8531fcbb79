# Files, resources, addresses and `java.security` showed the host to a jar

**Found** by a model that read the code, and reproduced by another with two service processes. Correct hosts would sign different results, and the minority's domain would be excluded.

| source | how it reached a jar | closed by |
|---|---|---|
| Files | `Scanner`, an XML parser, `Path.toRealPath` | The two methods through which `java.io` and `java.nio.file` pass each path refuse it |
| The JDK's class loaders | `String.class.getResource` named the process's temporary directory | They find nothing for a jar |
| Addresses | `alignedSlice` and `alignmentOffset` of a direct buffer | Offsets count from the start of the allocation |
| `java.security` | The providers, the type of key stores, the maximum key length | The process loads a bundled copy of the default settings |

The first two refuse, so they need containment version 3. The others apply to every new height from version 1.

The JDK loads its own classes and data on a jar's threads, in another request on each host, and refusing that would itself make hosts differ.
So an access is allowed if a class loader or a class initializer of the JDK is above the jar's frames.

**Test.** Eight more expressions in `ServiceHostIndependenceTest`, whose second host now has a JDK with another `java.security`. Without the fix, that host had 11 providers instead of 12, and keys of at most 128 bits.

**Cost.** A stack trace for each access to a file or resource on a jar's thread. Not timed. A host's security settings, such as a FIPS provider, no longer apply to jars.

## The JDK's own files

Models had listed these by reading. Nine more expressions of `ServiceHostIndependenceTest` reproduce them, and its second host also has an edited policy and a `currency.properties`.

| source | closed by |
|---|---|
| Any file below the JDK's directory, through `Scanner` | That directory is no longer exempt |
| `cacerts`, `currency.properties`, `blocked.certs`, `net.properties` | `StaticProperty.javaHome` returns the constant property, so the JDK finds none of them. That [missed `net.properties`](hidden-jdk-directory-breaks-jars.md#certificate-lists-and-proxies). |
| The cryptographic policy | It is always unlimited, and no file is read |
| A `URLClassLoader` of the jar; a module's reader | Refused under containment version 3 |
| The code source of Cordon's classes; the version of the JDK's modules | Null; the feature release |
| A socket for a URL; the lookup of a name | Under containment version 3, an exception in the two methods that create IP sockets; an unknown host |

**Cost.** Under containment version 3, a jar's default trust store is empty. The JDK's list of blocked certificates does not apply under that version. This change [broke jars of earlier releases](hidden-jdk-directory-breaks-jars.md).

## What remains

The classes and locale data in the JDK's image: see [the builds of the JDK](jdk-builds-differ.md). The list of sources came from a search of the JDK's source for `java.home`, and is no proof.
