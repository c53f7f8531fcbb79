# A process without the active jar used an earlier codec

A model found it while testing real processes. A gateway with the jars of versions 1 and 2 restarted under version 3. It dropped a
field that version 2 had added, and returned 200.

**Cause.** `ActiveCodec` replaced a missing codec with an earlier one, which ignores the fields that it does not know.

**First attempt.** d0445c2d took the newest activated jar that the process had, from the management history. The finder's script passed, but a field
that only the missing jar knew was still dropped.

**Fix.** Only the active version's codec encodes a new request. Without it, the gateway answers 503 and `cordon request` refuses. The attempt's history query is removed.
The switch after `set_service` still takes a few seconds, as documented.

**Test.** `OperationsIT.aClientEncodesNoRequestUntilItHasTheActiveJar` and `ActiveCodecTest` failed before the fix. The finder's script now stops where it waits for the gateway to be ready without the jar.

**Cost.** A gateway that did not get the jar before `set_service` serves nothing until it gets it.
