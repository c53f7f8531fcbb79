# `audit` reported violations of a correct cluster

**Found by** a model, testing (the key) and reading (the others).

| cause | fix | test in `AuditCommandTest` |
|---|---|---|
| Hosts refused a replaced auditor key, and missing evidence counted against P3 | The key is compared with the history first | `aReplacedKeyIsRefused` |
| So did evidence that needs a missing service jar | That is an error of the command | `aMissingServiceIsDistinguishedFromAnInvalidRecord` |
| A stall after the last record counted against P4 | The command waits for the next record, which has the active time | `aStallAfterTheLastRecordIsResolvedByTheNextOne` |

The finder's reproduction script for the key passes. The others were not run on real processes.

**Cost.** An audit that finds an overdue open vacancy can take 30 s longer.
