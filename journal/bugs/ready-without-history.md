# An emptied standby was ready before it had the management history

A model found it while testing real processes. Operators replaced each standby's disk as soon as the previous one was ready. With a history of 3 MB,
its oldest records were then on no host, so no change could be prepared and enrolled keys could not be loaded.

**Cause.** Readiness after a start waited for the host's copies, but not for the history, which a standby fetches at 512 KiB/s.

**Fix.** `RebuildMonitor` also waits until a standby lacks no record.

**Test.** `HostMaintenanceTest.anEmptiedStandbyIsNotReadyUntilItHasTheManagementHistory` fails without the fix. The finder's reproduction script, a race, exits 0.

**Cost.** A disk replacement takes 2 s longer for each MiB of history, by that rate. Records that are [already lost](lost-history-blocks-readiness.md) are not awaited.
