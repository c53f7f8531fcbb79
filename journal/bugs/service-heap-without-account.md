# Upgrades and bursts filled the service process's heap

**Found** by a model, on five managers at 489c700d. A jar had a static table of 16 or 32 MB. The third `set_service`, or 32 slow requests at once, faulted copies with an `OutOfMemoryError`, until their managers restarted.

**Cause.** Each concurrent call got a new instance, and no instance of any version was ever dropped. A failure of the host was permanent for its copy, also if another object's request had filled the heap.

## Fix

- `InstanceHeap` gives all instances half of the heap, by the estimate of their snapshots. A new one displaces idle ones, or its call waits. After 5 s without a release one more is admitted, because calls can hang.
- A load closes the idle connections of all but the four jars that were used last, which unloads their classes.
- `ExecutionPipeline` repeats a height after a failure of the host, with a delay of 1 s that doubles up to 64 s. The copy is `faulted` until the height executes.
- A `LinkageError` in a process whose heap was once exhausted replaces the process, because a class of the JDK stays unusable after its initializer has failed.

| option | verdict |
|---|---|
| Run a call's last attempt alone | Not built. A call that hangs would block all others, and the repetition already frees the unrelated objects. |
| End the process at each `OutOfMemoryError` | Not built. One object's request would stop all objects for a restart, at each attempt. |

**Tests.** `ServiceResourceTest` (`upgrades`, `burst`), `TransientServiceFailureTest`, `ServiceProcessTest.aProcessIsReplacedIfAClassIsUnusableAfterItsHeapWasExhausted`.

**Cost.** A jar with large tables runs fewer calls at once. A request that always exhausts the heap runs again every 64 s until `service recover`.

**What remains.** Such a request still stops its own object. Its live data depends on the collector, so the failure [cannot be a result](../service-process.md#what-remains). A [single array](oversized-jdk-array.md) is a rejection now.
