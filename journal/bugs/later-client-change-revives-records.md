# A change of clients after `--until` makes a restore revive purged records

**Open.** Found by a model, on real processes, 2 of 2 runs at 51d44e37; 0.4.0 has it too. The retention is lowered, nothing is written and no `archive` runs, a client is revoked, and the cluster is restored to a time before that revocation. All 12 purged records returned.

**Cause,** by reading. The cluster state has one time for the last change of its configuration, which a change of clients advances too. The restore then takes the service's settings for later than `--until`, and uses the backup's.

**Not tried yet.** The management history has the time of each `set_service`; the archive could store it.

**Test.** `ArchiveConfigurationIT.aLaterRevocationRevivesNoPurgedRecord` is the expected failure.
