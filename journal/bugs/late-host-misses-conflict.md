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
`RollbackTest.aReplicaHostHaltsTheStandbysIfBothHistoriesChangedTheMembership` failed without the fix, and `CertificatesTest.anotherMembershipOfAKnownEpochNeedsActiveAttesters` tests the condition.

**The proof could be void, or absent.** A model found three more cases by reading, and tests reproduced each.

| case | cause | fix | test that failed |
|---|---|---|---|
| A hostile domain's invalid attestation | The proof had the first f + 1 attestations, unverified | It waits for Q, of which f + 1 are valid. If attestations are withheld, it is the last verified snapshot's. | `HistoryProofTest.invalidAttestationsVoidNoProof` |
| f has risen, or attesters were removed | The standby required the keys of the proof's own epoch, and had only f + 1 signatures to choose from | It also accepts attesters of f + 1 domains that are active now, whatever the epoch. That needs none of the lost history's epochs. | `aProofOutlastsAnIncreaseOfF`, `aProofOutlastsTheRemovalOfAttesters` |
| No certificate yet | Only a proof was reported | The host always reports. Its standbys trust it, and their validator repeats the report each second for an hour. Reports and conflicts of f + 1 domains halt a standby. | `RollbackTest.hostsOfEnoughDomainsHaltTheStandbysWithoutACertificate` |

Verifying each certificate on the validator was rejected on paper: it costs f + 1 checks for each checkpoint, and leaves no spare signature for the second case.
The hour bounds the time in which f hostile domains can use one correct report to halt a cluster whose operators have accepted the loss. The report is in memory, so a restart of the domain's standbys ends it too.

**What remains.** Hosts of at most f domains, without a certificate of the lost history, halt only themselves. Their reports raise `consensus_conflicting_domains` on every validator.
Hostile domains can send the same messages, so no rule can halt on them. `RollbackTest.oneHostHaltsTheStandbysWithoutACertificate` is the expected failure.
The same holds for a proof with valid, active attesters in at most f domains: after the removal of a third of the domains, a doubling of the cluster, or f invalid attestations and one such change.

**Tests.** `RollbackTest.aReplicaHostThatReturnsLateHaltsAtEachStart` and `BackupWithoutValidatorTest.theHostSuppliesACertifiedClusterStateWithTheLastOperatorChange` failed without the fixes. Both of the finder's scripts pass.

**Cost.** One unsynced record of about 50 bytes for each page with order entries, and about 16 bytes a page for each timeline. Each host downloads the cluster state after a start, an epoch or an operator change, and hourly. The data directory has three new tables, so an earlier release refuses it. After `--resume-after-state-loss`, a host that saw commits which the resumed log lacks now halts at every start, not only while it runs, and halts the standbys if it has a certificate of those commits. The proof costs one message part and one record of a few KB for each host and certificate, and a sync when the host becomes idle. With Q attestations it leaves about one round later, and is about 900 bytes larger for 40 domains.
