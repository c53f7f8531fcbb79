# A late exclusion revoked no receipt

A model found it while testing real processes. The log stalled for 35 s after a forged receipt. Its signers were then excluded,
but the gateway never listed it.

**Cause.** `ReceiptAuditor` forgot an unconfirmed header after 30 s.

**Fix.** It stops asking after 30 s, but keeps the header, and checks its signers again in each new epoch. An audit that was open
during a stall starts again when the log runs.

**Alternatives.** Keeping the header alone was tried first. The script still failed, with nobody excluded: the correct member had
made no accusation during the stall, and was never asked again. Why it made none was not established.

**Test.** `ReceiptAuditorTest.anUnconfirmedReceiptIsRevokedByAnExclusionLongAfterItsAudit` and
`anAuditStartsAgainAfterAStallOfTheLog` failed before the fix. The finder's reproduction script exited 0 in two runs; in one, the
accusations came only after the stall.

**Cost.** An event loop keeps up to 16,384 such receipts. Older ones, and those of a stopped process, are still forgotten. A stall
that ends during `awaitAudits` extends it by up to 30 s.
