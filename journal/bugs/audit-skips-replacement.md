# An audit ignored the correct member's replacement

**Found by** a model, testing real processes. A captured group's correct member paused for 6 s around a forgery, and nobody was excluded.

**Cause.** The client fixed the hosts to ask when the receipt arrived, and asked nobody if all members of a short view had signed. A spare kept no state from which to prove an earlier height.

**Fix.** Each query also goes to members that have joined since. If at most f hosts signed, each vacancy of the view needs a successor's confirmation. Spares and candidates keep states for the audit window.

**Tests,** which fail without the fix: `CapturedGroupTest.theSpareProvesAReceiptWhoseCorrectMemberNeverAnswers` and `DisputeTest.aCandidateProvesAReceiptThroughoutTheAuditWindow`. Under some seeds the adversary forges nothing, so the first test uses seeds under which it does, and omits the unordered height.
The finder's script passed once each with a pause, a kill and an unordered height.

**Cost.** A spare keeps up to four more state versions. `awaitAudits` can take 30 s after a receipt of a short view.

**Limit.** A replacement that started above the height cannot prove it. A member that leaves without a conviction may delete its copy within the audit window.
