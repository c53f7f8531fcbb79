# Readiness and removals did not wait for an exclusion's evidence

**Found by** a model, reading. Operators could empty or remove every holder before another standby had copied the evidence.

**Cause.** A corroborator can list a digest that nobody has, so a standby could not simply wait for all digests. Nor is any one enough: the liar can supply bytes that prove nothing.

**Fix.** An exclusion is complete on a host once all its copies are durable, or one that `RecordVerifier` accepts. `/readyz` after a start, and the check of removals, wait for that.
They stop waiting when every current and former standby has answered that it lacks the evidence.

`set_standbys` deletes nothing, so it does not wait. Former standbys keep serving their copies, and an emptied one now waits for its own.

**Tests.** `EvidenceCopyTest` fails without the fix. `CapturedGroupTest.anEmptiedStandbyIsNotReadyUntilItHasTheEvidence` was an expected failure.

**Cost.** One new message, so the waiting starts with protocol version 3. Former standbys store later evidence too. If a liar withholds its digest and the host lacks the jar that verifies the others, it stays not ready.
