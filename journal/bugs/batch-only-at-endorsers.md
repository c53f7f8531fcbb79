# An object stalled after its captors were excluded

**Found** in the simulator: `attack --behaviors fork --replicas 5 --hostile-members 1,2,4`. At 5d06f859, seeds 10, 20 and 28 of 1 to 40 failed 37, 22 and 15 requests.

**Cause.** The four liars ordered batches with storage votes from endorsers, and sent them to no correct copy. The copies fetched them from the liars, until the exclusion. The last ones were then
only at endorsers, which served a batch only after their own offer, three checkpoint intervals after the latest certified checkpoint. That took 2.7 s in seed 10 and 3.5 s in seed 28.
After 700 ms, moreover, each copy claims that the batch is lost, and so promises not to sign for a suspicion timeout.

**Tried.** Earlier offers changed nothing, probably because they still came after the claims. The endorser's 2 s idle query was suspected too; the traces needed no such explanation.

**Fix.** A member or learner that has lacked one batch for 200 ms asks every endorser, and again at doubling intervals, unless its host is saturated. Without an offer, an endorser sends each height to each copy once,
so a hostile copy gains no amplification. An endorser that lacks the requested entry queries its validator at once.

**Test.** `EndorserOnlyBatchTest`. Seeds 1 to 100 now fail no request.
