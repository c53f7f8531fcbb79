# The history check ignored `already_cancelled`

**Found by** a model that reviewed the changed tests. The test kit accepted a wrong or missing flag in the result of `cancel`.

**Cause.** Service revision 3 added the field, and `ModelResult` did not parse it.

**Fix.** The model predicts the flag. It is required from revision 3 on, and forbidden before. `ServiceRevisions` takes the revision from the genesis file and the audited `set_service` changes, also for the fields of revision 2. Without `--audit`, an upgrade may have happened, so under an older genesis revision a flag may be absent, and is checked if present.

**Tests.** `HistoryCheckerTest.rejectsAWrongOrMissingAlreadyCancelled`, `anUnknownCancellationExplainsAlreadyCancelled` and `alreadyCancelledFollowsTheAuditedRevision` fail without the fix. `UnknownOutcomeTest` now names its revision in the genesis file, so its correct histories are proven with the flag.
