# A pending exclusion kept a forged receipt valid

**Found by** a model, testing. Two of three forgers were excluded, and the third only raised the alarm. The receipt was not revoked, even after operators removed that domain.

**Cause.** `ReceiptAuditor` needed an exclusion of every signer in the current roster.

**Fix.** It takes exclusions from the epoch chain, so they outlast a readmission. Once one signer is excluded, an alarm stands for the others. Removed signers count after an exclusion of one signer, or an alarm.
Revoking at any signer's exclusion was rejected: with one member down, a single liar would revoke every recent receipt.

**Test.** `ReceiptAuditorTest.anExclusionAlarmRevokesAReceiptWithAnExcludedSigner`, `anExclusionStillCountsAfterAReadmissionOrRemoval` and `removedSignersCountOnlyAfterAnExclusionOrAnAlarm`. The finder's reproduction script passes.

**Cost.** The alarm names no domain, so it can revoke a correct unconfirmed receipt with one excluded signer. If every signer's exclusion is pending, the revocation waits for the operators.
