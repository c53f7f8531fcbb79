# A service's initializer ended the gateway

**Found by** a model, testing real processes. Once a jar with a static table of 400 MB was installed, the gateway exited with an `OutOfMemoryError`.

**Cause.** The gateway instantiated the service of every installed jar, only to match its name with a codec's. Its heap has 640 MiB, and it exits when that is exhausted.

**Fix.** The name comes from the certified service version, so only the codec is loaded. A codec is still trusted code of the gateway.

**Test.** `ActiveCodecTest.findingCodecsRunsNoInitializerOfTheService` failed without the fix. The finder's reproduction script exited 1 before it and 0 with it, which also exercised
[the recovery](unloadable-jar-blocks-recovery.md). That run preceded the [metering](indirect-sized-calls.md) of `String.replace`, with which the script builds its table.

**Cost.** None.
