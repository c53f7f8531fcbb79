/**
 * The state machine that every standby runs on committed payloads. {@link
 * io.cordon.cluster.ClusterStateMachine#applyCommit} calls the rules in order; see
 * docs/management.md. The state classes hold the data, and each rule class changes it for one kind
 * of event.
 *
 * <ul>
 *   <li>Input and output: {@code DomainBlock}, {@code PayloadSection}, {@code CommitChanges},
 *       {@code CommitEffects}, {@code AcceptedRecord}, {@code ClusterSnapshot}, {@code
 *       SnapshotReader}, {@code PackedVotes}, {@code FaultWarmUp}
 *   <li>State: {@code ClusterState}, {@code GroupState}, {@code MemberState}, {@code OrderChain},
 *       {@code OrderedBatch}, {@code VoteTallies}, {@code CheckpointSet}, {@code ConfigHistory},
 *       {@code Timeouts}, {@code ReplicaIds}, {@code DigestIndex}, {@code CommitVotes}
 *   <li>Rules for batches: {@code Ordering}, {@code Checkpoints}, {@code Disputes}, {@code
 *       LostBatches}
 *   <li>Rules for convictions: {@code Suspicion}, {@code Deadlines}, {@code Overload}, {@code
 *       Purgatory}, {@code Exclusions}, {@code Epochs}, {@code Lateness}
 *   <li>Rules for replacements: {@code Placement}, {@code PlacementReconciler}, {@code Demand},
 *       {@code Candidates}, {@code Joins}, {@code Promotions}, {@code Penalties}, {@code
 *       TransferQueue}, {@code HostSelector}, {@code ViewChanges}
 *   <li>Rules for operators: {@code GenesisValidator}, {@code OperatorChanges}, {@code
 *       OperatorPlan}, {@code Restoration}
 *   <li>The validator's queue, which is not replicated: {@code PayloadQueue}, {@code SectionQueue},
 *       {@code StaleItems}
 * </ul>
 */
package io.cordon.cluster;
