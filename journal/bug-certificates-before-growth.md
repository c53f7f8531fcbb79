# Certificates from before an increase of f were trusted

**Found by** a model that read the offline verifiers. The fixing model found the two cases in managers. All were reproduced in tests, none on real processes.

**Cause.** A certificate was checked against the f of its own epoch. After growth from 6 to 7 domains, two hostile ones are within the bound, and can certify anything for the earlier epoch.

| the forged certificate | fix | test that fails without it |
|---|---|---|
| Contradicted a correct host's header, and its domain was excluded | Verifiers reject that evidence | `GrownClusterEvidenceTest` |
| Halted a standby with a conflicting state. Snapshot downloads used the same check. | It certifies no state | `HistoryConflictTest.aCertificateFromBeforeAnIncreaseOfFHaltsNobody` |
| Made a receipt of any date verify without a warning | `forgeable_by_group` uses the largest later f, and R13 bounds the time | `GrowthVectors`, in both verifiers |
| Started a forked epoch in an exclusion record or a receipt of version 1 | Rule E3 | The same |

The statement that ends a known epoch stays valid, because the chain fixes it. Two related mistakes are fixed too. A certificate could certify a state of another epoch, so the keys of
removed domains could halt a host (`aCertificateOfAnEarlierEpochCertifiesNoStateOfALaterOne`). And the warning counted signatures, which a forged view can attribute to different domains.

**Cost.** A genuine receipt gets the warning once f rises to its number of signers, also through a readmission. An order contradiction that is not yet verified when f rises excludes nobody.

## Open: a party without the later epochs

Let four domains grow to thirteen, and let the attacker then compromise those four. It has every key in the genesis file, and can run the original cluster as if it had never grown.
A client, verifier or emptied host with only that file gets the same messages as from a correct cluster of four, which it must accept. No rule can separate the two.
Only erasing each epoch's keys would help, which needs forward-secure signatures and no backups of keys; that was not tried.

`RecordVectorsTest.aForkFromBeforeAnIncreaseOfFIsRejectedWithoutAnEpochFile` is an expected failure. By reading, the client and `verify` of a backup accept such a fork too.
