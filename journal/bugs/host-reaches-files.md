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
So an access is allowed if its path is in the JDK's directory, or if a class loader or a class initializer of the JDK is above the jar's frames.

**Test.** Eight more expressions in `ServiceHostIndependenceTest`, whose second host now has a JDK with another `java.security`. Without the fix, that host had 11 providers instead of 12, and keys of at most 128 bits.

**Cost.** A stack trace for each access to a file or resource on a jar's thread. Not timed. A host's security settings, such as a FIPS provider, no longer apply to jars.

## What remains

By reading: the files in the JDK's directory, such as an edited cryptographic policy; a `URLClassLoader` that the jar creates; the code source of Cordon's classes, and the version of the JDK's modules;
sockets that the JDK opens for a URL. The rules forbid files and sockets.
