# Partly open: `service recover --assume-uncaptured` can discard a write

**Found by** a model, reading. A group with q at most f needs the option. It discards a height with a receipt if hostile members deny it and its correct endorsers have restarted or do not answer.

**Would fenced learners remove the need?** No. A receipt needs any f + 2 domains, and a host without a learner can endorse. Outside the members and learners, whose default number is near f + 2, about 2f domains remain.

**No procedure avoids the risk if two domains are silent.** Compare two runs. In one, f hostile domains and two correct ones gave a receipt, the hostile ones deny it, and the correct ones are cut off. In the other there is no receipt, and the two silent domains are hostile and never answer. All answers are equal. A recovery that ends in the second run discards the write in the first, unless some answering host can execute the height.

**Fix for restarts.** An endorser stores the last height that it has executed, beside that height's batch. The sync before its signature covers both, so the record costs one write of 8 bytes a height and no sync. The command also reads the signing records that learners already kept, and had ignored them. It keeps every height that one of those records names. At first, a host that had since become a complete learner reported its copy's results in place of its endorser record. `ReplicaHost.prepareRecovery` now reports both.

**Tests.** `CapturedRecoveryTest` restarts the correct hosts with a service that fails in the replay. It failed without the records, with endorsers, with learners, and with endorsers that have become learners. `ReceiptHeightsTest.aRecoveryOfACapturedGroupKeepsAHeightWhoseEndorsersHaveRestarted` was an expected failure, and its endorser now has the record.

**Review,** by another model, from reading. It accepted only that a recovery cannot both end and be safe while two domains are silent. Endorsers had no fence, so a captured group could also get a receipt while operators signed. It proposed the following.

## The freeze

The operator action `freeze_object` lists the object in the global state, which every host follows. The log orders no request of it, and no copy or endorser signs. The command asks every host. If all hosts of all domains but one acknowledge the freeze, one of a receipt's two correct signers is among them, so a height without any record has no receipt. `--assume-uncaptured` now needs the freeze too.

| case | rule |
|---|---|
| A host restarts, and its feed begins before the freeze | It stores the commit index before it acknowledges, and signs nothing for the object below that commit |
| Operators give up, or freeze again | `unfreeze_object`. Each freeze has an id, which the abandonment names. |
| The object is recovered or restored | The same change ends the freeze. A restored cluster has none. |
| A host has lost its disk, or ran a release without endorser records | It stores since when its records are complete, and counts as silent for earlier heights |
| A host was removed | Its domain counts as silent for earlier heights, by the management history |
| A checkpoint is certified during the freeze | Hosts report up to which height they have pruned their records, and those heights stay |
| More than f domains restart | The change is refused, as without a freeze |
| Nobody ends the freeze | `status`, the status page and `CordonObjectFrozen` report it |

**Rejected.** A freeze by the backup key, which would save a signing round: that key could then stop any object. The action fits into the change that repairs the service.

**Tests.** `FrozenRecoveryTest`, `FreezeStoreTest`, `RecoveryChangeTest`, and on real processes `OperationsIT.aGroupThatCanBeCapturedIsRecoveredOnlyAfterAFreeze` and `aFrozenObjectNeedsAnAssumptionWhileTwoDomainsAreSilent`. The rule for removed hosts has no test.

**Cost.** A recovery of a group with q at most f needs an operator change before the command. One record of 8 bytes on each host, and one for each object that was ever frozen. A hostile host can invent a record, which keeps a height, so that the object needs `--trust-members`; it could do so before.

**Still open.** With `--assume-uncaptured`, a write whose correct signers are all silent is discarded, as shown above. `FrozenRecoveryTest.assumeUncapturedKeepsAReceiptWhoseCorrectSignersAreSilent` is the expected failure. A host whose disk was rolled back denies its signature like a hostile one, and cannot know it.
