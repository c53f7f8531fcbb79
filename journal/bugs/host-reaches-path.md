# The host's locale and working directory reached a jar through `Path`

**Found** by a model at 28c914b2, on five managers. A jar normalized a name with `Path.of`. The host with the POSIX locale rejected a name outside ASCII, and its domain was excluded.

**Cause.** The JDK copies the locale's charset and the working directory at its start, before the [system properties become constants](host-reaches-jar.md). `Path.toUri` also asks the host whether the file is a directory.

**Fix.** `HostPatch.hideFileSystem` encodes each `Path` in UTF-8. On a jar's threads, the working directory is `/nonexistent`, and `toUri` sees no directory.
Starting the process with `LC_ALL=C.UTF-8` was not built: a host can lack that locale, and the JDK then uses ASCII.

**Test.** The cases `path` and `directory` of `ServiceHostIndependenceTest`, whose second host now has the POSIX locale and another working directory.

**Cost.** Three more patched classes. By reading, a host whose locale has a charset such as ISO 8859-1 needs ASCII paths for the JDK, Cordon and the temporary directory.

## What remains

Releases of the JDK other than 25 do not get this patch.
