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

## Backups and client names

A model that reviewed the open cases found three that the later epochs did not cover. `GrownClusterTest` failed for each without the fix.

| cause | fix |
|---|---|
| A backup was verified from the genesis file alone. `verify`, `export`, `spec export` and `restore cluster` accepted one that two of seven domains had forged. | They read `epochs.json`, and `restore objects` uses the running cluster's epochs. A fork breaks E3. Any other forgeable certificate needs `--allow-old-certificates`. |
| Client names could have a certificate of any epoch, and a longer forged list was never replaced | Both verifiers ignore such names, and the writers of `epochs.json` replace them |
| An epoch file that was mistyped or damaged counted as empty for a record with its own epochs, which skipped E3 | That is an error for a backup or a named file, and otherwise a warning |

The option is unavoidable: the chain fixes only each epoch's last statement, so a genuine earlier backup and a forged one look the same.
The first version replaced names only with those of a later epoch. On real processes it kept the old ones, because the latest certificate was still the one that ended their epoch.
With the final version, six real managers added a seventh domain: the earlier backup needed the option and restored with it, a new one did not need it, and the names were renewed.

**Cost.** Genuine backups from before an increase need the option, also after a readmission. An archived `epochs.json` with such names gives no `client_name`.

## Open: a party without the later epochs

Let four domains grow to thirteen, and let the attacker then compromise those four. It has every key in the genesis file, and can run the original cluster as if it had never grown.
A client, verifier or emptied host with only that file gets the same messages as from a correct cluster of four, which it must accept. No rule can separate the two.
Only erasing each epoch's keys would help, which needs forward-secure signatures and no backups of keys; that was not tried.

`RecordVectorsTest.aForkFromBeforeAnIncreaseOfFIsRejectedWithoutAnEpochFile` is an expected failure. By reading, the client and `verify` of a backup accept such a fork too.
[The trust anchor](../trust-anchor.md) narrows this case, and has the proof for the rest.
