# Hosts deleted an object's last copy

**Found by** a model, testing real processes. All managers restarted just after a candidate had reused the only surviving copy, and that host deleted it.

**Cause.** Four places deleted copies, each by its own test. This one relied on a flag, "this copy was reused", that a restart erased. Reading found three more cases:

- The limit on retired copies ignored whether their groups had a quorum.
- A copy with a damaged snapshot was deleted with its batches, which no other host might have.
- A standby that returns applies old commits. They can show a later checkpoint whose members have since lost their disks.

A copy that had been stuck for a minute also stopped tracking its group, so it never served a later candidate.

**Fix.** `RetirementPolicy.isDeletable` is the only rule, and `deleteCopy` asserts it. It needs a quorum, a checkpoint of a view without the copy, no dispute, and a host
outside purgatory. A convicted host is released only after it has returned, so the release shows a current feed without any clock. The only exception is a download
that this process started and never finished. Storing the flag was rejected, because 0.2.0's records lack it; the new flag has the opposite sense, so a restart makes it safe.

**Cost.** A returning host keeps its old copies for its time in purgatory. Objects without a quorum can exceed the limit on retired copies.

**Tests.** Five tests of `RetirementTest`, one for each case, failed without the fix; the first is `aReusedCopyThatCannotCatchUpSurvivesARestart`. The finder's script passes at d57ed741.
