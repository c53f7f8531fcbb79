# A host that returned with a lost history deleted it

**Found by** a model, on real processes. Four standbys returned to earlier disks and served for a minute. A host that is no standby then came back with the only copies of 20 confirmed writes. It did not halt, and deleted its copies after balancing had given it new ones. Where it did halt, the runbook's backup failed unless a standby of its history had survived too.

| part | cause | fix |
|---|---|---|
| No halt | Its position in the log was in memory only. After a restart only the order hashes could show the conflict, and peers prune those. | `FeedPosition` stores the position before the order entries that came with it. A page lists all 64 timelines, so later restarts of the others hide nothing. |
| No backup | A backup needs a certified cluster state, for the clients, the keys and the service, and only standbys had one | `StateProofCopy` keeps one on every other host, and `backup --source` uses it if no standby answers |

A model broke the first fix: a former standby preferred the state of its demotion to its renewed copy, so a restore revived a revoked client. The later of the two is now served (`aFormerStandbySuppliesNoOlderClusterState`).

**Rejected on paper.** Telling operators to start a rolled-back standby gives the backup the other history's clients. A backup that starts from the genesis file would revive revoked keys.

**Only that host halted.** The others went on without the writes, because no domain believes one host of another, and the stored cluster state says nothing about timelines. Now the feed carries each certified consensus state once, and a host stores it until one covers its last order entry (`FeedPosition`). After a conflict the host takes no page, sends that proof to its standbys, and halts 500 ms later. They treat it as they treat a standby's, so a hostile host gains nothing: it needs a certificate of f + 1 domains that contradicts the log.
`RollbackTest.aReplicaHostWithALostHistoryHaltsTheOtherHostsToo` was the expected failure, and now also names every standby. `replicaHostsHaltWithoutEvidenceIfAllStandbysAreRolledBack` required that the standbys keep running, and now requires that they halt. `aReplicaHostThatReturnsLateHaltsAtEachStart` starts them again with that host.

**Both histories changed the membership.** A model found that no standby halted then, because each verified the proof against its own epoch of that number. `EpochChain.verifyOtherHistory` now branches at the first membership that differs, and reports carry all epochs. Retired keys could forge such a branch, so hosts of f + 1 domains that are still active must have attested it.
`RollbackTest.aReplicaHostHaltsTheStandbysIfBothHistoriesChangedTheMembership` failed without the fix, and `CertificatesTest.anotherMembershipOfAKnownEpochNeedsActiveAttesters` tests the condition. The standbys still continue if their history has removed too many of those attesters, or if the lost history's epochs exceed 1 MiB.

**What remains.** A lost history that ended before its first certificate, within about 2 s of the fork, halts only the returning host. So does a certificate with a hostile domain's invalid signature. Reports of f + 1 domains' hosts were not built, because one surviving host would not suffice.

**Tests.** `RollbackTest.aReplicaHostThatReturnsLateHaltsAtEachStart` and `BackupWithoutValidatorTest.theHostSuppliesACertifiedClusterStateWithTheLastOperatorChange` failed without the fixes. Both of the finder's scripts pass.

**Cost.** One unsynced record of about 50 bytes for each page with order entries, and about 16 bytes a page for each timeline. Each host downloads the cluster state after a start, an epoch or an operator change, and hourly. The data directory has three new tables, so an earlier release refuses it. After `--resume-after-state-loss`, a host that saw commits which the resumed log lacks now halts at every start, not only while it runs, and halts the standbys if it has a certificate of those commits. The proof costs one message part and one record of a few KB for each host and certificate, and a sync when the host becomes idle.
