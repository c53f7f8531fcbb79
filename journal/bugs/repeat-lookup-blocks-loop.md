# Looking up repeats read pages on the event loop

**Found by** a model that read the code. Near its state capacity, a host exempts repeats from the [limit on stored results](stored-result-limit-refuses-repeats.md). Each lookup could read pages, so a slow disk delayed all of the host's objects.

**Cause.** `StoredResultLimit` ran on the event loop, before and after a request's authentication.

**Fix.** The worker that authenticates a request also looks it up. The limit applies once, afterwards.

**Test.** `StoredResultLimitTest.admissionNearTheStateCapacityReadsNoPage`, which was an expected failure.

**Cost.** A request that this limit refuses is authenticated first.

**Still open.** A voter with less than half of its reserve looks up a batch's requests on the event loop, and so does the answer to a probe.
`aVoterNearTheStateCapacityReadsNoPageOnTheEventLoop` is the expected failure. A job of `batchQueue` before `Voter.acceptProposal` was not tried.

**Wrong guess.** Admission read no page until the copy had written a snapshot and restarted.
