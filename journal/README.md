# Journal

Each entry records one decision or check, with its options and measurements as they were at the time. [bugs/](bugs) has one entry for each notable bug.

## The log

- [Ordering in the log against agreement inside each group](ordering-trade-off.md)
- [Anchors, demotion and pacing](consensus-commit-rule.md)
- [Round pacing](round-pacing.md)
- [What limits a round](round-cost.md)
- [A log whose work is constant](constant-log.md)
- [Trials of the rotation, the quotas and the log together](slack-trials.md)
- [What a round costs, and how many a request waits](validator-cost.md)
- [Rounds, bundles and anchors with learners](rounds-with-learners.md)
- [Slow hosts in a busy copyset](slow-hosts.md)
- [The log under a flood, with learners](log-under-flood.md)
- [One size limit for all blocks](fixed-block-size.md)
- [A validator that cannot keep up](slow-validator.md)
- [Validator failover and cold start](validator-failover.md)
- [Log time under wrong clocks](log-time.md)

## Replication and placement

- [Shards and their splits](shards.md)
- [Figures of earlier releases](earlier-performance.md)
- [Operator commands with shards](shard-commands.md)
- [Learners](learners.md)
- [Placement: a fixed ranking against random replacement](placement.md)
- [Rotating the members of a copyset](copyset-rotation.md)
- [One placement reconciler](reconciler.md)
- [Mass replacement with learners](mass-replacement.md)
- [Placement of shards, and repair by need](repair-by-need.md)
- [Substitution before sanctions](substitution.md)
- [Lateness only substitutes](lateness-only-substitutes.md)
- [A returning holder replays](returning-holders.md)
- [Simulator failures after shards and substitutions](simulator-after-shards.md)
- [Balancing by load](balancing.md)
- [Block-signed checkpoint reports](block-signed-reports.md)
- [Replica ids, copies and what must be durable](replica-identity-and-recovery.md)
- [State transfer and stalled batches](replica-transfer-and-stalls.md)
- [The cost of a state transfer](transfer-cost.md)
- [Transfers without a vacancy use idle time](background-transfers.md)
- [Request authentication](request-authentication.md)
- [Conflicting histories](conflicting-histories.md)

## Convictions and evidence

- [Probes replace disputes in the log](probes.md)
- [Owed items and disputed checkpoints](owed-items.md)
- [Late members, start headers and the cost of an exclusion](late-members.md)
- [Broad attacks: late domains and urgent vacancies](late-domains.md)
- [Displacement and sanctions with learners](sanctions-with-learners.md)
- [Load must not displace correct members](lateness-under-load.md)
- [Recovery from a pause](pause-recovery.md)
- [Evidence: what it proves and how it travels](evidence-relay.md)
- [Detecting every wrong receipt of a captured group](receipt-audits.md)
- [The latest epoch is part of the trust anchor](trust-anchor.md)

## Load and floods

- [One admission policy](admission.md)
- [Rotating proposers, and admission under attack](proposer-rotation.md)
- [Hedging without amplifying overload](client-hedging.md)
- [The host scheduler](host-scheduler.md)
- [Floods](flood.md)
- [Strangers and restricted domains](strangers.md)
- [Attacks within the margins](margin-attacks.md)
- [The cost of the flood defences without an attack](fault-free-cost.md)

## Storage and the platform

- [States on disk](page-store.md)
- [Copies in the page store](stored-copies.md)
- [The CPU cost of a copy on disk](copy-cost.md)
- [The state of a shard](shard-state.md)
- [A cheaper copy](cheap-copy.md)
- [The fixed cost of a batch and of a copy](batch-cost.md)
- [Storing object state](state-storage.md)
- [The write-ahead log](write-ahead-log.md)
- [The durability fixes: simulation and cost](durability-fixes.md)
- [Transport](transport.md)
- [The cost of a message](message-cost.md)
- [JVM options](jvm-options.md)
- [Compiling fault handling before the first fault](aot-cache.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [Module boundaries and the runtime contract](module-boundaries.md)

## Clients and services

- [What a client may conclude](client-outcomes.md)
- [Clients and the test kit with shards](client-shards.md)
- [A receipt's size and its client's name](receipt-size.md)
- [Gateway access and speed](gateway.md)
- [Explaining a slow request](request-tracing.md)
- [Ranking load from hosts that may lie](top.md)
- [Keys and the gateway's defaults](access-defaults.md)
- [The change feed](change-feed.md)
- [The change history as confirmed data](change-history-durability.md)
- [How prescriptions and claims are stored](prescription-records.md)
- [Undo by compensation](undo.md)
- [Service revisions, retention and history](service-revisions.md)
- [Containing a failing service](service-failures.md)
- [Changing the rules under which a jar runs](containment-versions.md)
- [Every request starts from the same heap](request-isolation.md)
- [Jars run in a deterministic JVM](service-process.md)
- [A jar's calls run speculatively](speculative-batches.md)
- [Partial fills, overrides and transfers](claim-options.md)
- [Endorsers keep partial copies](partial-copies.md)
- [Proofs start only after silence, and have a fixed share](bounded-proofs.md)

## Operations

- [Quarantine, attribution and rebuilds](incident-response.md)
- [Membership changes](membership-changes.md)
- [Limits on removed hosts and domains](membership-limits.md)
- [Changes that stall the log, and the protocol version](change-checks.md)
- [Upgrades stop the cluster, and blocks activate the version](protocol-activation.md)
- [Enrolling and rotating clients while the cluster serves](client-enrolment.md)
- [Draining a host](drain.md)
- [Backup and restore](backup-and-restore.md)
- [Backups and the change history under shards](shard-backups.md)
- [The SQL index](sql-index.md)
- [Archives, encryption and large objects](archive.md)
- [Exporting and importing records](export-and-import.md)
- [Starting `request` and `status` quickly](command-start-up.md)
- [Documented limits, decided again](documented-limits.md)
- [The operator trial](operator-trial.md)

## Measurements

- [The baseline](baseline.md)
- [Roofline](roofline.md)
- [Where the time went before shards, on 400 machines](time-breakdown.md)
- [Hot paths](hot-paths.md)
- [Runs on separate machines](machine-runs.md)
- [Overload and recovery at scale](recovery-at-scale.md)
- [The old and the new design on 400 machines](disputes-at-scale.md)

## Testing

- [The simulator](simulator.md)
- [CPU time in the simulator](simulator-cpu-model.md)
- [Checking splits in the simulator](simulating-splits.md)
- [Attacks and what they broke](adversary.md)
- [Attacks on learners, in the simulator](learner-attacks.md)
- [Checking histories with unknown outcomes](history-checker.md)
- [Faults and measurements in the scenario runner](scenario-runner.md)
- [Fuzzing, bounded decoding and the second verifier](fuzzing.md)
- [Honest faults on real processes](honest-faults.md)
- [Seeds, honest faults and the attack matrix, with the final checks of 0.4.0](seeds-and-matrix.md)
- [Do the regression tests fail without their fixes?](regression-tests.md)

## Reviews

- [Review of changed tests and of batch abandonment](changed-tests.md)
- [Review of the tests that changed since 0.3.0](changed-tests-review.md)
- [Review of the tests that changed since 0.5.0, and of the remaining known issues](review-of-changed-tests.md)
- [Model review of the design and the manual](design-review.md)
- [Model review of the architecture page, unused code and the documented commands](manual-review.md)
- [Independent checks of 0.4.0](independent-checks.md)
- [Checks that were loosened before 0.3.0](loosened-checks.md)
- [Model check of the promises, from outside](promise-check.md)
- [Final checks of 0.3.0](release-checks.md)
- [Checks of the fixes in 0.5.0](checks-of-0.5.0.md)
- [Checks of substitution and repair by need](checks-of-substitution.md)
- [Checks of 0.6.0](checks-of-0.6.0.md)
- [A model's trial of incidents, claims and jars, as a user](user-trial-of-0.6.0.md)
- [Model review of the fast paths and the flood limits](review-fast-paths.md)
- [Model review of the cluster state, replicas, execution, evidence and receipts](review-groups.md)
- [Model review of the log, the node and the platform](review-log.md)
- [Review of probes, placement and checkpoint reports](review-probes.md)
