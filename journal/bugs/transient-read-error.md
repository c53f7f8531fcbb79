# One read error stopped a manager until an operator started it

**Found by** a model that injected one EIO into the read of `genesis.json`. The exit status was 2, which the unit never restarts.

**Cause.** An I/O error counted as a fact about the file. Reading the start-up code found the same mistake elsewhere, mostly because `Files.exists` and `Files.isDirectory` return false on any error.

| one error on | effect |
|---|---|
| The host directory, its key or its configuration | Status 2 |
| `data/stores/log` | Both intact stores were moved aside as damaged |
| `data/stores/lost` | A host that had lost its disk started as `EXISTING` |
| `epochs.json` | The host started without its later epochs; a client could overwrite newer ones |
| A service jar | It was ignored until its file changed or the manager restarted |

**Fix.** `FileChecks` throws such errors, and `InvalidFileException.isIoError` tells them from wrong input. They give status 1, and a jar is read again at the next scan.
A missing file or permission keeps status 2. Restarting on that status too was rejected: a typing error would start a JVM twice a second.

**Tests.** Two tests of `ManagerProcessIT` inject EIO with `strace`.
