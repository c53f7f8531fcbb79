# An abandonment could discard a height that a correct replica signed

**Found by** a model, by reading.

| cause | fix | test that fails without it |
|---|---|---|
| A host said that it lacked the batch, then received it and signed | The claim has an expiry, and is synced before it is sent. Until then no copy on the host signs from that height on. | `MissingBatchClaimsTest`, `HostileMembersTest.aClaimDoesNotCountAfterItsExpiry` |
| After a shrink, the smaller quorum decided whether the earlier view was captured | The log keeps the quorum from before the shrink | `HostileMembersTest.shrinkingAGroupDoesNotMakeItsEarlierViewCaptured` |
| A retired copy on the claiming host held the batch | No claim while any local copy has it | `RetirementTest.aHostDoesNotClaimToLackABatchThatItsRetiredCopyHolds` |

The first two apply from protocol version 3. There is no reproduction script.

**Cost.** A host signs nothing of the object for up to 4 s after a claim. So it now claims only if a quorum of the possible voters is excluded; before, every lagging member did.
