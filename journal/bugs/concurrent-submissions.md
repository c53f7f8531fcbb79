# Two concurrent calls of `change submit` both exited 0

**Found by** a model, on real processes of 0.4.0. The change was applied once.

**Cause.** Each call took any record of the change as its own outcome.

**Fix.** A call adds a random `submission_id`, which the log records with the change. It exits 1 if the record has another id. Of a change with several parts, the last decides.

**Test.** `LocalClusterIT.onlyOneOfTwoConcurrentSubmissionsSucceeds`.

**Cost.** 9 bytes in each record, from protocol version 5.

**A copy without an id.** A model found that a call also exited 0 if the applied copy had no id, as one from 0.4.0 or from a hostile host that removed it. Under protocol version 5 it now exits 1.
`LocalClusterIT.aSubmissionFailsIfACopyWithoutAnIdWasApplied` failed without that.

**Exit 1 for an applied change is the promised result.** The manual promises exit 0 only for the call that applied the change. A repeat after a timeout did not apply it, and `OperationsIT` requires exit 1 with "already applied".
A hostile host that alters the id is another caller: every host receives the operators' signatures, so it could submit them under any id or signature of its own. The message says that the change was applied.
