# After a rollback across an epoch change, only the intact host halted

**Found by** a model, testing real processes. The three rolled-back hosts stayed ready without a confirmed write.

**Cause.** They ignored the intact host's certified state, because they lacked its epoch.

**Fix.** A conflict report carries the epoch changes that its receiver lacks, if they fit into 1 MiB. The receiver verifies the state with them, and does not adopt them. 0.2.0 ignores the field.
The runbook now also says to set `epochs.json` aside for the backup.

**Test.** `RollbackTest.aConflictAcrossAnEpochChangeHaltsTheRolledBackHostsToo` fails without the fix. In the finder's reproduction script, changed to delete `epochs/` too, all four hosts now halt.
It still exits 1, because its first backup uses the other history's `epochs.json`. The backup without that file succeeds.

**Cost.** One message field, and up to 1 MiB more in a conflict report.
