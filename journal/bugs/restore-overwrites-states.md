# A refused `restore objects` replaced the state files of an earlier change

**Found by** a model, reading, and reproduced on real processes. A repeat with the same `--output` was refused, but had already rewritten `FILE.states/`. After further archived writes, those states would no longer have the roots that operators had signed.

**Cause.** The command checked `--output` only when it wrote the change, as its last step.

**Fix.** It checks first. So does `service recover`, which fenced the copies before that refusal.

**Test.** `BackupIT.restoredDataGivesTheSameAnswersAndDamageIsRefused` repeats the command, and fails without the fix. The order in `service recover` has no test.

**Cost.** None.
