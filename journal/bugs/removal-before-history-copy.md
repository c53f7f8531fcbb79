# A removal did not wait for new standbys to copy the history

**Found** by a model, reading. It was not reproduced on real processes.

**Cause.** New standbys start from a snapshot and fetch earlier records in the background. The removal checks counted them as holders at once, so removing the former standbys soon after `set_standbys` could lose those records.

**Fix.** Standbys report their missing records, and `prepare` and `submit` refuse a removal until f + 1 domains keep a standby that reports none. The log cannot check this.

**Tests.** `RunningCopyChecksTest.noHostIsRemovedWhileTooFewStandbysHaveTheHistory` fails without the fix, and `HostMaintenanceTest` covers the report.

**Not covered.** A standby that runs 0.2.0 counts as complete. An unreachable one [no longer does](evidence-holders.md). [Evidence](ready-without-evidence.md) was added later.

**Cost.** One status field. A removal waits about 2 s for each MiB of history, by the rate of the copy.
