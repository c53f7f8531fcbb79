# Partly open: `service recover --assume-uncaptured` can discard a write

**Found by** a model, reading. A group with q at most f needs the option. It discards a height with a receipt if hostile members deny it and its correct endorsers have restarted or do not answer.

**Would fenced learners remove the need?** No. A receipt needs any f + 2 domains, and a host without a learner can endorse. Outside the members and learners, whose default number is near f + 2, about 2f domains remain.

**No procedure avoids the risk if two domains are silent.** Compare two runs. In one, f hostile domains and two correct ones gave a receipt, the hostile ones deny it, and the correct ones are cut off. In the other there is no receipt, and the two silent domains are hostile and never answer. All answers are equal. A recovery that ends in the second run discards the write in the first, unless some answering host can execute the height.

**Fix for restarts.** An endorser stores the last height that it has executed, beside that height's batch. The sync before its signature covers both, so the record costs one write of 8 bytes a height and no sync. The command also reads the signing records that learners already kept, and had ignored them. It keeps every height that one of those records names. At first, a host that had since become a complete learner reported its copy's results in place of its endorser record. `ReplicaHost.prepareRecovery` now reports both.

**Still open.** The option discards a write whose correct signers are all unreachable, as shown above. Endorsers have no fence either, so a captured group can get a receipt while operators sign. A fence would have to be set on every host, and most do not follow the object, so they do not know the checkpoint that ends it. It was not built. Endorsements from before the upgrade have no record.

**Tests.** `CapturedRecoveryTest` restarts the correct hosts with a service that fails in the replay. It failed without the records, with endorsers, with learners, and with endorsers that have become learners. `ReceiptHeightsTest.aRecoveryOfACapturedGroupKeepsAHeightWhoseEndorsersHaveRestarted` was an expected failure, and its endorser now has the record.

**Review,** by another model, from reading. **Accepted only that a recovery cannot both end and be safe while two domains are silent.** It can refuse, and P1 prefers that. These fixes are left to try:

- Set the fence through the log, with a first change that freezes the object. Every host follows the global state, so it need not know the checkpoint. It signs nothing more for the object, and says in its answer that it has applied the freeze. That closes the receipt while operators sign.
- With that fence, refuse unless all hosts of all domains but one have answered with their records. One of a receipt's two correct signers is then among them, so this needs no assumption about a capture. Hostile domains could block it, and only then would operators need the option.
