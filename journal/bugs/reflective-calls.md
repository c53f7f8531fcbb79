# Reflection bypassed the forbidden calls

A model found this by reading the instrumentation. `System.class.getMethod("nanoTime").invoke(null)` executed, so correct hosts could sign different results.

**Cause.** The list of forbidden calls was matched only against call instructions and method references.

**Fix.** Under [containment version](../containment-versions.md) 1, `ReflectiveCalls` checks the target of `Method.invoke`, `newInstance` and method handle lookups against the same list,
and replaces `Math` with `StrictMath`. A handle is refused when it is called, because libraries look up methods that they never call.
This contains mistakes; it is no sandbox, and reflection on reflection still passes.

**Test.** All six cases of `ServiceContainmentTest.aForbiddenCallThroughReflectionIsRejected` failed before the fix, as did the `Math.exp` case of `deterministicCallsThroughReflectionExecute`.

**Cost.** A prefix comparison for each reflective call, and a pattern match if its target is in the JDK. It was not measured.
