# A hostile member costs more than its domain's share

**Found by** models, by reading. Another model reproduced each case in the replica harness, with 10 domains. None was run on processes, and all are open.

| a hostile member | cause | measured | the test's limit | expected failure |
|---|---|---|---|---|
| Repeats a demand for 64 headers | They are signed and sent after the task that the scheduler charges | 74 MB in 5 s | 50 MB | `RepeatedDemandsTest.repeatedDemandsForHeadersStayWithinTheDomainsTransferRate` |
| Repeats a demand for its own gap | The batches are sent after that task too, and have no budget | 121 MB in 5 s | 50 MB | `repeatedDemandsForAGapStayWithinTheDomainsTransferRate` |
| Repeats a request for changes | The budget counts requests, not bytes | 76 MB in 5 s | 50 MB | `repeatedRequestsForChangesStayWithinTheDomainsTransferRate` |
| Reserves the next 256 rounds of 24 objects while the log is stalled | The limit of 4 MiB is for each object | 80 MiB kept for 10 s | 64 MiB | `ReservedBatchMemoryTest` |
| Sends an endorser authentic batches that are never ordered | Authenticity releases their cost | 79,200 requests in 4 s | 8,192 | `UnorderedBatchFloodTest.anEndorserChecksAuthenticUnorderedBatchesOnlyAtTheRateOfTheirDomain` |
| Sends a nearly full voter batches that it refuses | The lookup of stored results precedes `BatchBudget` | 80,000 requests in 4 s | 8,192 | `StoredResultLimitTest.aNearlyFullVoterLooksUpRefusedBatchesOnlyAtTheRateOfTheirDomain` |

The first three limits are a domain's rate for background transfers, and the others those of `BatchBudget`. The simulator has no cost for signing, so the first test counts bytes and not processor time.

**Why there is no fix.** None was built. A member that refuses a demand can get a complaint from a correct witness, whose budget a hostile requester could use up.
Charging refused or unordered batches would also put correct proposers into debt, and a lower rate for changes slows the copying of a history.
