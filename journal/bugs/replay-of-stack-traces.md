# A stored stack trace stopped its object after an upgrade

**Found** by a model at 9c60f6a0. A jar under 0.4.0 stored the `printStackTrace` text of a caught exception. All hosts agreed, and 0.4.0 replayed it.
After the upgrade in place every replay differed, so the object stopped, and `restore cluster --archive` refused the block.

**Cause.** [A replay](replay-after-upgrade.md) filters no trace, as 0.4.0 did not. So it showed the frames and line numbers of the running release.

**Fix.** The process that replays 0.4.0 patches `Throwable` and `StackWalker`. `LegacyFrames` gives each of Cordon's frames its method and line in 0.4.0, or omits it. The JDK's frames stay as they are.
The JVM records 8 further frames, so that a truncated trace has its 1,024. New heights run in other processes, which are unchanged.

**Test.** `LegacyTraceTest` has the checksums of what the real 0.4.0 showed to one jar, in 23 cases under containment versions 1 and 2, and 20 under version 0. It fails if an edit adds a frame to a call of a jar, or renumbers a lambda.
A serialized exception was compared once, byte for byte. The finder's four managers now upgrade, and their archive restores.

**A wrong guess.** The first table had rows for the frames of `RemoteContext`. A failed operation of the context always rejects its request, so no result has them.
The first case of a truncated trace exceeded the limit on results, and so compared none of Cordon's frames.

## The message of a string's hash

The same model saw a replay differ after `TrustManagerFactory.init(null)`, and suspected a one-time initialization. The cause was the message of the `NullPointerException` that 0.4.0 threw for the hash of a string outside Latin-1.
It named the JDK's null field, and in a replay it named Cordon's hook. The replay now throws from that field (the cases `hash` and `character`). Four managers of 0.4.0 that had stored the message upgraded.

## Releases 0.3.0 and 0.2.0

Their process has no patch of the JDK. We added none, because that disables the class data archive, which can change the order in which reflection lists methods.
Instead, `LegacyTraceCalls` wraps the jar's own calls of `getStackTrace` and `printStackTrace`, and replaces the frames below the jar by those of 0.3.0, or under containment version 0 by those of 0.2.0. Four managers of each release that had stored a trace upgraded. Before the fix, the object of 0.2.0 refused requests.

## Two regressions of these fixes

A second model found both at f74fe573.

- A walk with `DROP_METHOD_INFO`, which `SecurityManager.getClassContext` also uses, threw in a replay of 0.4.0 and stopped the object. The translation asked each frame for its method.
  It now keeps those of Cordon's frames whose classes a second, translated walk shows (the cases `classes` and `context`).
- When an overridden `getStackTrace` returned null under 0.3.0, the message of the `NullPointerException` named the translating method.
  A throwable's trace is now translated before the call, so the result comes from the jar's own call (the case `null`).

## A hook for releases 0.3.0 and 0.2.0

Wrapping the jar's calls missed a `StackWalker`, a method reference, reflection, serialization and the JDK's own calls. We had assumed that only `--patch-module` can change `Throwable`.
`TraceAgent` redefines it and the stack walker at the start instead, which keeps the class data archive. `LegacyOuterFrames` then translates every stack, and only the trace of a `ThreadInfo` needs a wrapped call.
The two expected failures of `LegacyTraceTest` now pass, with the checksums of the real 0.3.0. Reflection and serialization use the same hook, and were not compared with that release.

A first version referred to the translator from the instrumenter, so that no jar loaded in the process of new heights, which lacks `TraceHooks`.

## Release 0.5.0

A jar runs in a child JVM, so no trace names `BatchExecutor`, and changes of the manager cannot alter one. Under containment version 0, traces have the lines of the child's classes.
One jar ran its 23 cases on the jars of the real 0.5.0 and on this build, under seven combinations of rules and containment version. Only the cases of 0.3.0 and 0.2.0 that the hook translates differed, and those that return a random number under containment version 0.
`aReplayShowsTheFramesOfRelease05` keeps the checksums.

## The inner frames of 0.3.0 and 0.2.0

A reviewer, a model, rejected the argument that these had no fix. One jar then ran its 23 cases on the jars of both real releases.

- Under containment version 1, seven cases differed from 0.3.0, all in Cordon's frames above the jar's. `LegacyInnerFrames` maps ranges of today's lines to the old ones, and all 23 are now equal.
- Under version 0, the heights of both releases are alike. A replay shows the frames of 0.2.0, and `LegacyReplay` tries those of 0.3.0 if the signed header differs. A constructor has those of 0.3.0.

The mode of a call is applied in three lines of `MeteredService` that replace three others, because its line numbers are in the traces of 0.5.0.
`aReplayShowsTheInnerFramesOfReleases02And03` has the real releases' checksums.

**Check.** Four managers of each real release executed the cases `clock`, `class` and `stream` under containment version 0, and then served after an upgrade in place, in one run each.
A third cluster executed them under 0.2.0, was upgraded to 0.3.0 and executed them again. **Its upgrade failed:** all members disputed a checkpoint, and under 0.5.0 the replay differed at height 1.
The likely cause, which was not examined, is that 0.3.0 had replayed the earlier heights with its own frames, so that its signed results contradict the checkpoint of 0.2.0.
A reviewer, a model, repeated that chain twice at 26639099. With traces only under 0.3.0, it served. With traces only under 0.2.0, all members faulted at height 5, after the 3 requests of 0.2.0.
That agrees with the guess, and shows that two upgrades alone do not fail.

## What remains

- In 0.4.0, the initializers of a second instance had other frames than the first's, so hosts could differ. A replay shows those of the first.
- Traces in calls other than `execute` and the initializers keep some of today's line numbers. So does an exception inside a `StackWalker`'s consumer have other frames.
- An update of the JDK changes the lines of its frames, as it did under 0.4.0.
- Up to 0.3.0, a translated frame of a walk has no method type or bytecode index, and under containment version 0 a class that no longer exists is not reported.
- In a replay, the spliterator of a walk has other characteristics.
- A constructor's trace under 0.2.0. It had every frame of the call that first scanned the directory of jars, which can be a status query, a replay or a request. The jar is constructed once, before any signed header is known.
- A result of 0.2.0 with a trace, which 0.3.0 has replayed since.
- A copy of 0.3.0 that signed nothing for a height under containment version 0 replays it with the frames of 0.2.0.
