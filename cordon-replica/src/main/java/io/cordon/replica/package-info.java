/**
 * The replicas of one host. {@link io.cordon.replica.ReplicaHost} is the entry point; see
 * docs/replication.md. A {@code Replica} is one copy of an object, and connects the classes that
 * work on that copy.
 *
 * <ul>
 *   <li>A request, in order: {@code RequestIntake}, {@code Proposer}, {@code Voter}, {@code
 *       OrderLog}, {@code ExecutionPipeline}, {@code HeaderSigner}, {@code HeaderInbox}, {@code
 *       SignatureCollector}
 *   <li>State and policies of that path: {@code ClientCall}, {@code CallQueue}, {@code
 *       PendingBatch}, {@code BatchStore}, {@code AdmissionWindow}, {@code RoundSchedule}, {@code
 *       SessionAuthenticator}, {@code VoteWaitPolicy}
 *   <li>Checkpoints: {@code CheckpointTracker}, {@code CheckpointReporter}
 *   <li>Disputes: {@code HeaderDisputes}, {@code CheckpointDispute}, {@code ExecutionProver}
 *   <li>Building a copy: {@code BaseStateLoader}, {@code InitialStateSource}, {@code
 *       StateDownload}, {@code HistoryFetcher}, {@code TransferPacer}, {@code TransferServer},
 *       {@code JoinRequester}, {@code TransferQuotas}
 *   <li>Keeping and deleting copies: {@code ReplicaSet}, {@code ReplicaRole}, {@code
 *       RetirementPolicy}, {@code MemoryPolicy}, {@code SnapshotStore}, {@code Compactor}, {@code
 *       ReplicaStorage}
 *   <li>Shared by all copies: {@code ReplicaContext}, {@code ReplicaOutputs}, {@code Outbox},
 *       {@code FeedMonitor}, {@code ComputeQueue}, {@code FairQueue}, {@code ReplicaMetrics}
 * </ul>
 */
package io.cordon.replica;
