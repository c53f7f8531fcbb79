# Retired keys can fork an earlier epoch (open)

**Found by** a model that compared the documented limits with the promises. It was shown in the Java verifier, not on real processes. Three of seven domains are removed in turn, so only one is hostile at a time.
Their keys then certify another epoch 1 and a receipt in it, which verifies although the epoch file has the true chain.

**Cause.** A certificate is checked against its own epoch's membership. Rule E3 rejects a fork only if f has risen.

**Not fixed.** Rejecting every fork would also reject the genuine receipts of a history that a rollback has lost. It would not help a verifier without the later epochs, and the same keys could still
sign a receipt within the old epoch. Only [erasing each epoch's keys](certificates-before-growth.md#open-a-party-without-the-later-epochs) would close that. Neither was tried.

**Test.** `RecordVectorsTest.aForkByDomainsThatWereRemovedInTurnIsRejected` is an expected failure.
