# `audit` failed permanently after an object was restored

**Found** by a model that tested real processes. Another saw it in three of three runs: four violations of P4 for the time in which no usable copy existed.

**Cause.** The auditor counted every vacancy for which a spare domain existed.

**Fix.** An applied restore turns the finding of a vacancy that is still open into a warning, if its limit passed while the group had no member. The limit then starts again.
Excusing every group without members was rejected: that would hide a failure to rebuild from a surviving copy. So `audit` still exits 1 until the restore. The testkit counts warnings as violations, as before.

**Test.** `HistoryAuditorTest.anAppliedRestoreExcusesOnlyItsObjectsTimeWithoutMembers` failed without the fix. The reproduction script exits 0.

**Cost.** No format or protocol changes. Such an outage no longer fails `audit` once its object is restored.
