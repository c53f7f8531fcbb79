package io.cordon.replica.host;

import io.cordon.protocol.runtime.Metrics;
import java.util.function.LongConsumer;

/** The counters that all replicas of a host share. */
public final class ReplicaMetrics {
  public final LongConsumer receipts;
  public final LongConsumer refusals;
  public final LongConsumer proposedBatches;
  public final LongConsumer orderWaitMs;
  public final LongConsumer executionWaitMs;
  public final LongConsumer receiptWaitMs;
  public final LongConsumer probeRequests;
  public final LongConsumer executedBatches;
  public final LongConsumer fetchedBatches;
  public final LongConsumer endorsedHeights;
  public final LongConsumer storageVotes;
  public final LongConsumer proofBytes;
  public final LongConsumer transferredBytes;
  public final LongConsumer snapshots;
  final LongConsumer accusations;
  public final LongConsumer rejectedItems;

  ReplicaMetrics(Metrics metrics) {
    receipts = metrics.registerCounter("replica_receipts", "Receipts sent to clients");
    refusals = metrics.registerCounter("replica_refusals", "Requests refused");
    proposedBatches = metrics.registerCounter("replica_proposed_batches", "Batches proposed");
    orderWaitMs =
        metrics.registerCounter(
            "replica_order_wait_milliseconds", "Time from own proposals to their order entries");
    executionWaitMs =
        metrics.registerCounter(
            "replica_execution_wait_milliseconds", "Time from own proposals to their execution");
    receiptWaitMs =
        metrics.registerCounter(
            "replica_receipt_wait_milliseconds", "Time from own proposals to their receipts");
    probeRequests =
        metrics.registerCounter("replica_probe_requests", "Probe requests sent to witnesses");
    executedBatches = metrics.registerCounter("replica_executed_batches", "Batches executed");
    fetchedBatches =
        metrics.registerCounter("replica_fetched_batches", "Ordered batches fetched from peers");
    endorsedHeights =
        metrics.registerCounter("replica_endorsed_heights", "Heights executed as an endorser");
    storageVotes =
        metrics.registerCounter("replica_storage_votes", "Storage votes submitted as an endorser");
    proofBytes =
        metrics.registerCounter(
            "replica_sent_proof_bytes", "Batches and state proofs sent to endorsers");
    transferredBytes =
        metrics.registerCounter("replica_transferred_bytes", "Verified state chunk bytes received");
    snapshots = metrics.registerCounter("replica_snapshots", "State snapshots made durable");
    accusations = metrics.registerCounter("replica_accusations", "Items of evidence built");
    rejectedItems =
        metrics.registerCounter("replica_rejected_items", "Invalid messages and items from peers");
  }
}
