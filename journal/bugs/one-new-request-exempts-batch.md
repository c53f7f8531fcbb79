# One new request exempted a batch of repeats

A model found it by reading, and another showed it in the simulator: a hostile proposer had about 198 full batches of copies ordered in 10 s, against 20 to 27 without a new request in each.

**Cause.** A batch was either useful or redundant as a whole.

**Fix.** Only the bytes of new requests and of newly signed repeats count as useful. The rest costs the proposer a round for each 4 KiB beyond the object's recent useful volume.

**Test.** `AvailabilityUnderAttackTest.oneNewRequestAtMostDoublesTheRateOfLargeBatches` was an expected failure.

**Cost.** A correct proposer also pays for hedges beyond that volume in a batch with new requests. Batches of new requests alone remain ordinary load, limited to one a round.
