# A change after `--until` made a restore revive purged records

**Found by** a model, on real processes, 2 of 2 runs at 51d44e37; 0.4.0 has it too. The retention is lowered, nothing is written and no `archive` runs, a client is revoked, and the cluster is restored to a time before that revocation. All 12 purged records returned. Another model found by reading that a second change of the retention does the same.

**Cause.** The cluster state had only the current configuration, and one time for its last change.

**Fix.** From protocol version 5 it lists the changes of the service and the horizon with their times, up to 64 KiB. The restore takes the last one up to `--until`. If that has been dropped it asks the manifest's copy of that time, and otherwise refuses. The list replaces the proofs that an archive kept for [each configuration that it saw](purged-records-revived.md).

**A first attempt** took only the service from that list. The restored state then lacked the horizon, and both tests still failed; the restore now stores it.

**Rejected.** Storing the management history in the archive: its digest covers all records, so the archive would need every one since the backup.

**Tests.** `ArchiveConfigurationIT.aLaterRevocationRevivesNoPurgedRecord` was the expected failure. `aRestoreBetweenTwoChangesThatNoArchiveSawHasTheFirst` and `RetentionChangeTest.aDroppedServiceChangeIsReportedAndNotSkipped` are new.

**Changes under 0.4.0.** A model found by reading that the list lacked a change of the retention before the upgrade, so that a change of clients afterwards hid it. The activation of version 5 now lists the service, with the time of the last change. `RetentionChangeTest.aServiceChangeOfVersion4IsListedAfterALaterChangeOfClients` failed without that. It tests the cluster state that the restore reads, and no restore.

**Clients that changed under 0.4.0 too.** No state then has the time of the retention's change, and the restore used the backup's retention. It now refuses `--until` if several changes may precede version 5, and the next block or state after that time has another service, or a horizon that the known retention does not explain. A refusal had been rejected at first, because no restore to that time would remain. But the last time with known settings has the same writes, so the message names it. The check is conservative: with a backup of 0.4.0, it cannot tell whether the first listed change preceded the upgrade.

`ReleasedArchiveTest.aTimeWithAnUnknownRetentionIsRefusedInFavorOfTheLastWrite` restores files that the real 0.4.0 wrote, and failed without this. It replaces the expected failure `aServiceChangeOfVersion4IsListedAfterAChangeOfClientsUnderThatVersion`, which asked for a time that no state has.

**Cost.** About 80 bytes of cluster state for each `set_service`.
