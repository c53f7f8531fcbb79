# `System.console()` stopped a jar's object

**Found** by a model. It is a regression of the [constant system properties](host-reaches-jar.md), in no release. A call in a request stopped the object, and one in an initializer failed the jar's load.

**Cause.** `HostProperties` dropped `stdin.encoding` and `stdout.encoding`, which the initializer of `Console` requires.

**Fix.** All five encodings are UTF-8, and so are the charsets of `System.out` and `System.err`, which had shown the host's locale. The console is null on every host, because the process's input is a pipe.

**Test.** The cases `console` and `streams` of `ServiceHostIndependenceTest`, whose jar did not load without the fix.

**Cost.** What a jar prints is UTF-8 under every locale.
