# A stopped domain's clock report never expired

**Found by** a model, testing. Of four domains, one reported a clock ahead and stopped. One further wrong clock then stopped every object.

**Cause.** Only a domain's own block withdrew its report.

**Fix.** From protocol version 3, a report expires after a suspicion timeout of silence. It stays if log time is unconfirmed and its domain has run since the last restart or stall. Otherwise stopping a domain that saw a real downtime would confirm the wrong time.

**Test.** `TimeConfirmationTest.theReportOfADomainThatStoppedBeforeAStallExpires`. The finder's reproduction script passes.

**Cost.** None known. The old report still counts for those 4 s.
