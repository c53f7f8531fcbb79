# Open: `service recover --assume-uncaptured` can discard a write

**Found by** a model, reading. A group with q at most f needs the option. It discards a height with a receipt if hostile members deny it and its correct endorsers have restarted or do not answer.

**Would fenced learners remove the need?** No. A receipt needs any f + 2 domains, and a host without a learner can endorse. Outside the members and learners, whose default number is near f + 2, about 2f domains remain.

**No procedure avoids the risk if two domains are silent.** Compare two runs. In one, f hostile domains and two correct ones gave a receipt, the hostile ones deny it, and the correct ones are cut off. In the other there is no receipt, and the two silent domains are hostile and never answer. All answers are equal. A recovery that ends in the second run discards the write in the first, unless some answering host can execute the height.

**Not built.** If at most one domain is silent, durable records and fences at every host that has endorsed would decide it. They cost a sync before each endorsement.

**Test.** `ReceiptHeightsTest.aRecoveryOfACapturedGroupKeepsAHeightWhoseEndorsersHaveRestarted` is an expected failure. It shows the plan only; a fix would also give its endorser a record.
