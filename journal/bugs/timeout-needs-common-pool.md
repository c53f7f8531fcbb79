# A call's timeout needed a thread of the common pool

**Found** by a model, when `ServiceProcessTest.aCallThatTimesOutEndsTheSharedProcessAndIsNotRepeated` hung on two cores.

**Cause.** The common pool has one thread there. The hung call occupied it, and the task that kills the service process waited behind it.

**Fix.** That task has a thread of its own, also for a disposable process. The test is unchanged.
