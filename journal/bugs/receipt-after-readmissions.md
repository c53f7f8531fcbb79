# Genuine receipts failed `verify` after four readmissions

**Found by** a model that reviewed [format version 4](../trust-anchor.md#receipts-across-a-readmission). Four exclusions of 40 domains lower f to 11, and a receipt then had 13 domains. Once readmissions had raised f to 13, R15 rejected it.

**Cause.** The receipt had too few signatures for the later bound. The rejection is right: 13 domains can forge such a record.

**Fix.** Proposers collect, and clients require, more domains than the f that counts excluded domains (`Endorsements.getReceiptDomainCount`). D − f caps that number, because operators can remove active domains meanwhile.
Such a record has format version 5. The log's votes and checkpoints still need f + 2, so no rule of the log changes. Below four exclusions nothing changes at all.

**Tests.** `ReadmissionReceiptTest.aReceiptVerifiesAfterReadmissionsRaiseFByTwo` built a record of 3 domains and required it to verify under f = 3, which no sound verifier can do. It now builds the smallest receipt that a client accepts.
`ReceiptAfterExclusionsTest` excludes four of 13 simulated domains, with learners and with endorsers. The vectors in `test-vectors/generated/readmitted` run in both verifiers.

**Cost.** After 13 exclusions of 40, a receipt needs 14 of an object's 15 copies, and not 10. Two slow copies then make it need proofs, until the log adds learners. That was not measured at scale.
Verifiers of 0.4.0 report version 5 as a newer format.

**What remains.** Receipts that earlier releases issued lack the signatures. Growth, or adding a domain again after `remove_domain`, raises f by an amount that no earlier receipt can anticipate.
`ReadmissionReceiptTest.aReceiptOfVersion4VerifiesAfterReadmissionsRaiseFByTwo` is the expected failure for the first case, and `aReceiptVerifiesAfterAddedDomainsRaiseFByTwo` for the second.
