# A manager that started on a full file system was never restarted

**Found by** a model, testing real processes.

**Cause.** The native cryptography library is unpacked into the temporary directory. Any failure to load it gave exit status 2, after which the unit does not restart.

**Fix.** A manager exits with 1, in both entry points. Other commands keep 2, because 1 from `verify` means an invalid record.

**Cost.** A temporary directory that is mounted `noexec` now causes repeated restarts, each with the explanation.

**Test.** `OfflineCommandsTest.aManagerThatCannotWriteItsTemporaryDirectoryExitsWithARestartableStatus` failed without the fix. The finder's reproduction script passes at bce0f564.
