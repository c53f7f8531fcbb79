# The filter of stack traces moved their indices

**Found** by a model at 28c914b2, in an upgrade in place from 0.4.0. A jar that named its logger with `Thread.currentThread().getStackTrace()[1]` no longer loaded, so all objects stopped. No release had the bug.

**Cause.** [Hiding the host](host-reaches-jar.md) removed every frame outside the jar. That included `Thread.getStackTrace` at index 0, and the callers of the jar's outermost method.

**Fix.** `HostHooks.selectJarFrames` keeps a constant frame for `Thread.getStackTrace`, and appends 8 constant frames.

**Test.** The cases `thread` and `logger` of `ServiceHostIndependenceTest`. Its test of a trace's frames now expects the constant ones too.

**Cost.** One object and 8 array elements for each trace that is read.

## What remains

By reading: a `StackWalker` has no constant frames, so `getCallerClass` throws in the jar's outermost method. The JDK's frames between two of the jar's are still omitted.
