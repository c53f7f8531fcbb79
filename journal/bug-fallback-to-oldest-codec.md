# A process without the active jar used the genesis codec

A model found it while testing real processes. A gateway with the jars of versions 1 and 2 restarted under version 3. It dropped a
field that version 2 had added, and returned 200.

**Cause.** `ActiveCodec` knew earlier versions only from its own lifetime and from the genesis file.

**Fix.** If the active jar is missing, it reads the activated versions from the certified history and takes the newest that it has.
A field that only a missing jar knows is still dropped, unless the earlier codec refuses unknown fields.

**Test.** `OperationsIT.aClientWithoutTheActiveJarUsesTheNewestActivatedCodec` failed before the fix. The finder's reproduction script exits 0.

**Cost.** Such a process downloads the history once for each missing version.
