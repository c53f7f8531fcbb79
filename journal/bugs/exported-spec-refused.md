# `restore cluster` refused the spec that `spec export` wrote

**Found by** two models, as testers on real processes. No data was lost: each command failed with an error.

| trigger | effect | cause | fix | test |
|---|---|---|---|---|
| Exclusions leave fewer domains than a group's size | `with 4 domains, the replica count is 5` | `spec export` dropped the domains and kept `replicas` | It lowers `replicas` to the number of domains, and warns | `CertifiedSpecTest.aGroupSizeAboveTheDomainCountIsReducedToIt` |
| Any invalid spec | The error came after every object had been written | The restore validated the spec last | It validates the spec once it has the clients, before the first object. With `--archive`, that is after the segments are verified. | `RestoreInputsTest.anInvalidSpecIsRefusedBeforeAnyObjectIsRead` |
| A key is rotated or a host removed after the backup, and the cluster is lost | `restore cluster --archive` refused the keys, and advised `spec export`, which had written them | The restore checks the newer of the backup's and the archive's cluster states, and `spec export` could not read an archive | `spec export --archive`, which selects the state with the same method | `ArchiveConfigurationIT.anExportedSpecHasTheKeysOfTheNewerOfTheBackupAndTheArchive` |
| A client replaces only `genesis.json`, as the manual said | `epochs.json: is damaged or of another cluster` | The manual omitted that file | The manual and the error say to move both old files aside | `RestoreInputsTest.theErrorForTheOldClustersEpochFileNamesTheRemedy` |

**Rejected.** A client could ignore an `epochs.json` of another cluster. But the file names no cluster, so a damaged one would be ignored too, and with it the protection against forks of earlier epochs.

**The manual** also had two false statements. An archive does continue after a `restore objects` that discards none of its changes. After conflicting histories, the writes to an object that the chosen history's backup lacks are in neither export.

**Cost.** A restore builds the genesis twice.
