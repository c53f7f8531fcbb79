# Hung objects took every worker thread

A model found it while testing real processes. A service that hung on 64 objects of a host stopped that host's other objects too, and a recovered object did not serve.

**Cause.** `WorkerPool` adds a thread while no task finishes, but stopped at 64, which is fewer than the objects that a host can have.

**Fix.** The limit covers every object. Threads are still added only while tasks wait and none finishes.

**Test.** `WorkerPoolTest.aTaskRunsWhileEveryObjectHangs` fails without the fix. The finder's reproduction script exits 0.

**Cost.** One thread for each hung object until the manager restarts.
