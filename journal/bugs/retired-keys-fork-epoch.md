# Retired keys could fork an earlier epoch

**Found by** a model that compared the documented limits with the promises. It was shown in the Java verifier, not on real processes. Three of seven domains are removed in turn, so only one is hostile at a time.
Their keys then certify another epoch 1 and a receipt in it, which verifies although the epoch file has the true chain.

**Cause.** A certificate is checked against its own epoch's membership. Rule E3 rejected a fork only if f had risen, so that the genuine receipts of a history that a rollback had lost would verify.

**Fix.** E3 rejects every fork, and R13 bounds the time that retired keys can claim. [The trust anchor](../trust-anchor.md) has the options and what remains.

**Test.** `RecordVectorsTest.aForkByDomainsThatWereRemovedInTurnIsRejected`.
