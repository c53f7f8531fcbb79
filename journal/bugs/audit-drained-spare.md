# The audit took a drained domain for a spare one

**Found** by a model, testing the operator's tools. With the only spare domain drained and another down for 40 s, `audit` reported a violation of P4, also after the recovery.

**Cause.** P4 does not count draining hosts, but the history had no record of drains.

**Fix.** From protocol version 3, the log records a `DrainChange` at the start and the end of a drain, and `HistoryAuditor` skips those hosts. Nothing else was tried.

**Tests.** `DrainRecordTest` and `HistoryAuditorTest.aDrainedDomainIsNoSpareUntilItsDrainEnds` failed without the fix. The finder's script passes.

**Cost and limits.** Two records a drain. A 0.2.0 client cannot verify a history that has one, so clients must be upgraded before version 3 is activated. A drain under
version 2 left no trace, so a false finding from that time remains. Excusing all such vacancies would hide true violations.
