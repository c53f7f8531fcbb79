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

## Why no verifier can accept the rest

Let a record have s signing domains, and let f later reach s. In one run the request executes and the record is stored. In another it never executes; the cluster grows, and the attacker takes those s domains, as it then may.
It signs the same header under the same public certificate, and Ed25519 gives the same bytes. So a verifier separates the two only by something that differs in its anchor. These were worked through on paper for 0.6.0:

| option | outcome |
|---|---|
| The statement that ends an epoch seals its results | It covers the order and the state roots, and no result of a read or a denial. A stored record also has no path to a root that was computed after it. |
| `epochs.json` lists the digest of every header before a rise of f | Sound, and needs no path. With 20 shards at 20 heights a second, 16-byte digests take 550 MB a day, which every host would keep for ever. No encoding is much smaller: rejecting a forged header with probability 1 - 2^-k takes k bits for each genuine one. It helps no released receipt. |
| Receipts have more signatures | At most D - f can be required, which lasts until the cluster doubles. With f silent domains, that is a copy in every domain. It helps no released receipt. |
| R15 counts only the domains that existed in the record's epoch | It assumes at most the earlier f among them, which weakens the threat model |

A write can still be confirmed, by the running cluster and not offline: the [change feed](../../docs/change-feed.md) verifies its request and result under the current f.
