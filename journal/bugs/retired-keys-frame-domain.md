# Retired keys got a correct domain excluded

**Found by** the model that reviewed [the trust anchor](../trust-anchor.md#review). An attacker with one ended epoch's keys of f + 1 domains, collected one domain after another, certified an invented order.
Every correct header contradicted it, and correct corroborators accepted that.

**Cause.** A certificate counted under its own epoch's keys, but the bound f holds only for current keys.

**Fix.** A corroboration lists the certificate's attesters, and counts only while they are active in more than f domains (`Certificates.lacksActiveAttesters`). The log and the relay apply that one rule.
Corroborators require exactly f + 1 attestations, so that they have verified every listed one. The accuser selects them, and keeps its dispute open: after an epoch that ends the accusation, it builds the evidence again.

| option | outcome |
|---|---|
| Only corroborators check the keys | Unsound. One correct host that lags by some epochs accepts the forgery, and its corroboration completes those of f hostile domains. |
| Require a certificate of the current epoch | Every epoch would cancel a pending exclusion, also the `remove_domain` that makes room for it |
| The log checks the attesters | Chosen |

**Tests.** `EvidenceVerifierTest.retiredKeysDoNotFrameACorrectHost` was an expected failure. `RetiredAttesterTest`, `CorroborationTest.aCorroborationOfACertificateWithARetiredAttesterDoesNotCount`
and `DisputeTest.aWrongOrderIsProvenAgainIfAnEpochEndsItsAccusation` cover the relay, the log and the renewal. There is no reproduction script.

**Cost.** One field of `Corroboration` in protocol version 5, and f + 1 verifications on each host that accuses a domain of a wrong order. Such an accusation is lost if an attester is retired
after the accusers have restarted or deleted the entries. Exclusion records are unchanged, and their verifiers do not apply the rule, so earlier records stay valid.
`CancelledExclusionTest` has the expected failures for that loss, and for the same loss after a rise of f.
