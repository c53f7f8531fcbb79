# A stale backup had the clients of an outdated standby

**Found by** a model that tested the real programs. A domain was down while operators revoked a client, enrolled one and raised the retention. All other standbys were then lost. After `backup --allow-stale --source` and a restore, the revoked key worked, a confirmed record was gone, and the next client got the enrolled one's id.

**Cause.** `BackupDownloader` paired the newest offered state with whichever cluster state a standby returned.

**Fix.** Before it saves an uncertified state, it asks that state's hosts, and every named source, for their own certified cluster state, and continues with the newest. Each host is asked once in a backup. A host that supplies none within the timeout causes a warning: failing would leave its copies unsaved. A host renews its copy within about 2 s of a change, so a disaster in that interval can still leave the older configuration.

**Test.** `BackupDownloaderTest.anUncertifiedStateIsSavedWithTheNewestClusterStateOfItsHosts`.

**`change submit` waits.** No host can have a certified state as early as the standbys do, so the command now returns later. It waits until each host that answers has the certified commit, for at most 5 s, and then for the hosts' check interval of 2 s and 1 s more. Without that, `ChangePropagationIT` failed on real processes: right after the command, a host had no state to supply. `BackupWithoutValidatorTest.theHostHasStoredAnOperatorChangeAfterTheSubmittersWait` checks the same steps with a power loss. It replaces `theHostHasAnOperatorChangeOnceThatIsCertified`, which no fix could pass. With the real commands, a revocation survived a kill of the only standby right after `change submit`, a stale backup and a restore.

**0.6.0 confirms the last step.** It was a fixed time, so a host that needed over 1 s to receive and sync the state could
lack it. `HostStatus.state_proof_outdated` is now set until that sync has ended, and the command polls it for up to 10 s, and
then names the hosts that lack the change. Standbys store the state too, so one rule covers all hosts.
`aHostWithASlowDiskHasStoredAnOperatorChangeAfterTheSubmittersWait` was an expected failure, and follows the new steps. A
host that is down cannot store anything.

**Cost.** One cluster state from each such host. `change submit` takes up to 2 s longer, and 2 s more while a host accepts connections but does not answer.
