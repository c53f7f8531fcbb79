# A host without a feed accepted a backup key that it had seen revoked

A model found it while reviewing [backups without a validator](backup-needs-validator.md), and showed it in the simulator.

**Causes.** A host with idle objects never synced the new configuration, so a power loss removed it. A host with no stored configuration,
as after 0.2.0, used the genesis clients.

**Fix.** A host syncs each new configuration at once. It also stores that of the genesis, and refuses if it has none.

**Tests.** `aRevocationThatNoBatchFollowedSurvivesAPowerLoss` and `aHostWithoutStoredConfigurationsRefusesTheGenesisKeys` of `BackupWithoutValidatorTest` failed without the fix.

**Cost.** One sync for each change, and one more record on each host. A host that crashes before that sync completes misses the revocation, like one that was down.
