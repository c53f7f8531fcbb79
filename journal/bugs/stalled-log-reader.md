# A stalled reader of standard error stopped every manager

**Found by** a model that paused the readers of the managers' logs, as a blocking container log driver does. All hosts log a change of the cluster, so one lost host then blocked every event loop.

**Fix.** Managers, `gateway`, `changefeed`, `index` and `archive` replace `System.err` by a `DroppingOutputStream`. Its thread writes, and whole lines beyond 1 MiB are dropped and counted. An exit or a crash waits at most 2 s for it. A service process writes to a pipe that its parent copies to that stream.

| option | verdict |
|---|---|
| Logback's `AsyncAppender` with `neverBlock` | Misses the commands' own messages and the report of an exhausted heap, and counts no losses |
| `O_NONBLOCK` on the descriptor | The flag is shared with every process that has the pipe or terminal, and a partial write splits a line |
| A buffer below `System.err` | Chosen |

**Tests.** `DroppingOutputStreamTest`, and `ManagerProcessIT.aFullLogPipeDelaysNeitherTheStartNorTheExit`.

**Cost.** 2 MiB of heap. `SIGKILL` can lose the last lines.

**What remains.** The JVM's own warnings, and the gateway's two lines at its start, go directly to standard output.
