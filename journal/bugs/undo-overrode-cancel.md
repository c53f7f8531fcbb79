# The undo of a bad batch overrode later cancellations

**Found by** a model that tested the real programs. The runbook's pipeline reinstated prescriptions that their prescriber had cancelled again on purpose, and claims on them were approved.

**Cause.** It read nothing after `UNTIL`, and a repeated `cancel` wrote nothing, so no feed had it.

**Fix.** Service revision 3 records a repeated `cancel`. Its result has `already_cancelled`, because the bad batch's own repeats would otherwise look like cancellations to undo. The pipeline reads to the present, and omits a prescription with a later `cancel` or `reinstate`. It writes a file first, since a feed that failed halfway would hide later requests. Repeats under revision 2 were never recorded.

**Test.** `ChangefeedIT`, which runs the runbook's text, and `RevisionTest.revisionTwoIsUnchanged`.

**Cost.** A repeated `cancel` is a write. Java clients of 0.4.0 cannot decode its result.
