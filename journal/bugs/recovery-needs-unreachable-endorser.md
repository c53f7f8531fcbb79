# The runbook omitted that a recovery can need every endorser

**Found by** a model, testing real processes with 10 domains and a group of 4. The members agreed on a result that the restarted endorsers did not reproduce, and one
endorser was down. `service recover --trust-members` exited 0, but kept that height, so the object stayed stopped.

**Cause.** Four members and the unreachable domain are the f + 2 domains of a receipt. The runbook said to start only members and former members.

**Fix.** It now says to start or remove unreachable domains. The code is unchanged: counting them as dissenting would discard receipts that they did endorse.

**Test.** With the finder's script, the object served after the domain's removal (at 460eb209), and after its start and a second recovery (at 9ccf7db4).
`ReceiptHeightsTest.aHeightThatTooFewEndorsersCanReproduceIsDiscardedOnlyOnTrust` covers the rule.
