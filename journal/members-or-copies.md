# Which rules mean members, and which mean every copy

Learners were added to rules that had been written for members, and models found five that had been missed. A model then read each use of `isMember`, `findMember` and a view's members in the main sources;
those in the client, the audit and the probes by their lines only. The rule: quorums, views and sanctions concern members. Disk space, readiness, deadlines, pins and sources concern every copy.

## Changed

| where | question | now counts | entry or test |
|---|---|---|---|
| `RebuildMonitor` | Is a lost copy replaced? | Members and complete learners | [Readiness](bugs/ready-before-learners.md) |
| `Ordering` | Does a correct host have the state? | Members and complete learners | [Holders](bugs/writes-without-a-correct-holder.md) |
| `StoredResultLimit`, three places | How full is the disk? | Members and all learners | [Stored results](bugs/stored-results-fill-learners.md) |
| `StateDownload` | Do the sources keep the checkpoint? | Their own pins, which a learner has too | [Slow download](bugs/slow-learner-download.md) |
| `LearnerPlanner.checkDeadlines` | Does a stalled copy block a vacancy? | Complete learners too | [Stopped learner](bugs/stopped-learner-blocks-vacancy.md) |
| `StatusReport`, `HealthCheck`, `MissingCopies` | Are the copies complete? | The target size; successors are listed | [Status](bugs/status-omits-targets.md) |
| `StatusReport.addHosts` | How much capacity is used? | All copies, in `copy_count` | `LearnerStatusTest` |
| `ClusterStateMachine.hasReplicaIn` | Does the domain need records for a proof? | Former learners too | `StoppedLearnerTest` |
| `RetirementPolicy.findFailure` | How long may a copy that must resign for a transfer stall? | 2.5 s for a complete learner too, which outlasts a pause of 2 s | Read only; no test |
| `StorageRequester.selectEndorsers` | How many domains hold a copy? | Domains, because a member and its substitute can share one | Read only; no test |

## Members, rightly

| where | why |
|---|---|
| `Views`, `Ordering`, `Checkpoints`, `SignatureCollector`, `ReplicaRole.findSigner`, `MissingBatchClaims`, `ReceiptVerifier`, `ReceiptHeights`, `UncertifiedOrder`, `ServingProbe`, `StatusReport.explainUnavailability`, `RunningCopyChecks`, `RemovalChecks.validateObjectHolders`, `DrainCheck` | They compute q or n. The f + 2 domains are counted separately. |
| `Demand`, `Promotions`, `ViewChanges`, `Moves`, `PlacementReconciler`, `HistoryAuditor`, `EventTimeline`, `ClusterGauges`, the status page | Vacancies and views. Underreplication has its own gauge. |
| `Complaints`, `Purgatory`, `Suspicion`, `OrderQueries`, the `probe` package, `ProbeAdapter`, `Voter.voteOnDemand`, `ReplicaHost` (demands), `OverdueReports` | Only members are probed and displaced. Others can starve a learner, so it only expires. |
| `Node.findServingFailure` | Whether the host serves. A learner's transfer is routine, and must not make a running host unready. |
| `ProposerSelector`, `HedgePolicy`, `Pushback`, `ClientWarmup`, `ReceiptAuditor`, `ReceiptForwarder`, `RequestIntake` (rate cost), `Proposer` (window), `ReplicaSet.handleTick` | Members propose first, and learners are a limited fallback. |
| `ReplayOrder`, `TransferPacer`, `BackupDownloader` | An order of precedence. Learners follow. |
| `WitnessSelection`, `EndorserSelector.rankDomains` | A learner's domain keeps its witness, which endorses if the learner is silent. |
| `HeaderDisputes` (an unordered height), `RecoveryFence.recordOrdered` | A learner claims less, which is safe. |
| `LostBatches.listPossibleSigners` | Every other host, learners included, must answer the query that follows. |
| `NewerCopies.checkNoMember` | A complete learner would have been promoted. The next check counts every copy. |
| `UnlistedSources` | A learner offers a state that is already listed, which is harmless. |
| `Endorser.addExpectedSenders` | A learner's proofs are served, at the priority of unsolicited traffic. Raising it would help a learner that proposes during a flood, and hostile learners too. Not measured. |
| `FeedMessages` | It checks members' domain indexes in a feed from the host's own domain. |

## Already every copy

`Voter.acceptProposal`, `Replica.handleTick`, `HistoryFetcher`, `CheckpointTracker`, `ReadLimits`, `ReplicaRole` (peers and sources), `ReplicaSet.reconcileObject`, `RetirementPolicy.isActive`, `TransferServer`,
`ChangeBackfill`, `EndorsedBatches`, `Proposer` (recipients), `RequestTagger`, `LearnerFallback`, `FeedSubscriber`, `StaleItems`, `Balancer`, `FailingHosts`, `Penalties.recordDrain`, `TransferQueue`,
`ClusterState.hostLoads`, `ActivityAggregator` and `PlanReport`.
