# Looking up repeats read pages on the event loop

**Found by** a model that read the code. Near its state capacity, a host exempts repeats from the [limit on stored results](stored-result-limit-refuses-repeats.md). Each lookup could read pages, so a slow disk delayed all of the host's objects.

**Cause.** `StoredResultLimit` ran on the event loop, before and after a request's authentication.

**Fix.** The worker that authenticates a request also looks it up. The limit applies once, afterwards.

**Test.** `StoredResultLimitTest.admissionNearTheStateCapacityReadsNoPage`, which was an expected failure.

**Cost.** A request that this limit refuses is authenticated first.

## Voters

A voter with less than half of its reserve also looked up a batch's requests on the event loop, and so did the answer to a probe.

**Fix.** A job of `batchQueue` looks them up, and the limit applies to its result. A probed member holds the reservation meanwhile. Other hosts vote as before, without a job.

**Tests.** `aVoterNearTheStateCapacityReadsNoPageOnTheEventLoop` was an expected failure. `aProbedVoterNearTheStateCapacityReadsNoPageOnTheEventLoop` also fails without the fix.

**Cost.** Such a vote waits for one more job. If one peer has 3.5 MiB of batches waiting, or the queue is full, a batch counts as having no repeat.

**A side effect.** The first fix also started every demanded vote as soon as its reservation arrived, on all hosts. `AvailabilityUnderAttackTest.withheldRepliesThatNeedEndorsersFailNoRequestAfterFifteenSeconds` then failed two requests, so such votes start with the next answers again. That test runs on saturated hosts and is marginal; why the earlier start failed it was not traced.
