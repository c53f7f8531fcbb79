# A stale backup had the clients of an outdated standby

**Found by** a model that tested the real programs. A domain was down while operators revoked a client, enrolled one and raised the retention. All other standbys were then lost. After `backup --allow-stale --source` and a restore, the revoked key worked, a confirmed record was gone, and the next client got the enrolled one's id.

**Cause.** `BackupDownloader` paired the newest offered state with whichever cluster state a standby returned.

**Fix.** Before it saves an uncertified state, it asks that state's hosts, and every named source, for their own certified cluster state, and continues with the newest. Each host is asked once in a backup. A host that supplies none within the timeout causes a warning: failing would leave its copies unsaved. A host renews its copy within about 2 s of a change, so a disaster in that interval can still leave the older configuration.

**Test.** `BackupDownloaderTest.anUncertifiedStateIsSavedWithTheNewestClusterStateOfItsHosts`.

**Still open.** `BackupWithoutValidatorTest.theHostHasAnOperatorChangeOnceThatIsCertified` reproduces that interval, as an expected failure. No host can have a certified state as early as the standbys do. Left to try: `change submit` waits until the hosts report that they have stored it.

**Cost.** One cluster state from each such host.
