package io.cordon.simulator.checks;

import io.cordon.fixtures.RecordedMetrics;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.node.Node;
import io.cordon.protocol.runtime.Table;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Checks the queues that hosts report as gauges, and the tables on their disks. The limits are a
 * few times what the simulator's loads and outages need, and far below the product's own caps, so
 * they catch a queue that a fault makes grow without need.
 */
public final class BoundsChecker {
  private static final SortedMap<String, Long> GAUGE_LIMITS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("cluster_state_max_object_items", 4_000L),
              Map.entry("consensus_missing_blocks", 4_000L),
              Map.entry("consensus_retained_rounds", 2_500L),
              Map.entry("consensus_suspended_blocks", 4_000L),
              Map.entry("evidence_open_accusations", 40L),
              Map.entry("queued_payload_items", 4_000L),
              Map.entry("replica_copies", 24L),
              Map.entry("replica_detached_entries", 4_000L),
              Map.entry("replica_queued_batch_jobs", 1_000L),
              Map.entry("replica_queued_header_jobs", 1_000L),
              Map.entry("replica_queued_request_jobs", 1_000L),
              Map.entry("replica_state_versions", 500L),
              Map.entry("replica_unanswered_calls", 4_000L),
              Map.entry("replica_waiting_headers", 4_000L),
              Map.entry("replica_waiting_proof_bytes", 64L << 20)));

  /** The limits on copies and their records are for this many objects, and scale above it. */
  private static final int BASE_OBJECT_COUNT = 12;

  private BoundsChecker() {}

  /** Returns the number of keys of {@code table} in both stores of {@code host}. */
  public static long countKeys(SimulatedHost host, Table table) {
    return (long) host.getLogStorage().listKeys(table).size()
        + host.getSnapshotStorage().listKeys(table).size();
  }

  /** Reading a gauge that no longer exists throws, so a rename cannot disable its check. */
  static void checkBounds(SimulatedHost host, int objectCount) {
    long copyFactor = Math.ceilDiv(objectCount, BASE_OBJECT_COUNT);
    RecordedMetrics metrics = host.getEnvironment().getMetrics();
    boolean standby = host.getHandler(Node.class).getStatus().getStandby();
    GAUGE_LIMITS.forEach(
        (name, limit) -> {
          if (standby || name.startsWith("replica_")) {
            checkSize(
                host,
                name,
                metrics.getValue(name),
                name.equals("replica_copies") ? copyFactor * limit : limit);
          }
        });
    for (Table table : Table.values()) {
      checkSize(host, table.name(), countKeys(host, table), getKeyLimit(table, copyFactor));
    }
    checkSize(host, "page stores", host.getStateDisk().listDirectories().size(), 100 * copyFactor);
    checkSize(host, "page bytes", host.getStateDisk().countBytes(), (50 << 20) * copyFactor);
  }

  private static long getKeyLimit(Table table, long copyFactor) {
    return switch (table) {
      case CONSENSUS_STATE,
          STORE_OWNER,
          CONSENSUS_SNAPSHOTS,
          FEED_POSITION,
          STATE_PROOF,
          HISTORY_PROOF ->
          1;
      case CONSENSUS_EPOCHS, EVIDENCE, LISTED_EVIDENCE -> 100;
      case REPLICA_STATE, REPLICA_SNAPSHOTS, ENDORSED_HEIGHTS, FREEZES -> 100 * copyFactor;
      case CONSENSUS_BLOCKS, MANAGEMENT_HISTORY -> 2_500;
      case REPLICA_BATCHES, REPLICA_ORDER, ENDORSED_BATCHES, ENDORSED_ENTRIES, PROPOSED_BATCHES ->
          5_000;
    };
  }

  private static void checkSize(SimulatedHost host, String name, long size, long limit) {
    Invariant.BOUNDED_TABLES.checkCondition(
        size <= limit, "%s of host %d is %d, limit %d", name, host.getIndex(), size, limit);
  }
}
