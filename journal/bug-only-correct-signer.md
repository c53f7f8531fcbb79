# One lost disk lost a write with a receipt

**Found** by a model in the simulator. With f hostile signers among f + 1, only one correct host held a write. It lost its disk, and the object stopped.

**Cause.** f + 1 signers ensure one correct holder, and a lost disk needs two.

**Fix.** Where q is at most f, receipts and checkpoints need f + 2 domains. Checkpoints need them too: an endorser starts from the last certified root, so the unsettled batches
before it can be held by that checkpoint's endorsers alone. Records still keep f + 1 domains, which prove the result, so their format is unchanged.

**Test.** `HostileQuorumTest.writesReadBackAfterACorrectSignerLosesItsDiskWhereEndorsementsAreRequired` has 16 domains. Without the fix, 13 writes did not read back.

**Cost.** One more endorser executes each height: nine instead of eight, with 40 domains and groups of 7. All n members now suffice only if n is at least f + 2, so
groups of 7 always need endorsers from 19 domains on, not from 22.

**Open: q = f + 1.** Such groups are meant to answer with q members, and without outsiders. If the other n - q are down, only those q have the batch when the receipt
leaves, and f of them can be hostile. So every fix waits for a further host, and none leaves that path as it is. `writesReadBackAfterTheOnlyCorrectSignerLosesItsDisk` remains an expected failure.

**Settled writes.** Endorsers hold no state, and delete a batch once every member has reported it. A settled write thus survives a lost disk only if two of its copies are correct.
Otherwise every remaining copy is hostile, which no protocol with n copies survives.
