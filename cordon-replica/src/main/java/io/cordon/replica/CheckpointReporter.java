package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.ResultHeader;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps one copy's checkpoint reports, and submits a member's in order until the log has them. */
final class CheckpointReporter {
  private static final long REPEAT_INTERVAL_MS = 500;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;

  /**
   * By height, without a replica id. A new member also reports checkpoints from before its join.
   */
  private final TreeMap<Long, CheckpointReport> reports = new TreeMap<>();

  private long startHeight;
  private ByteString startStateRoot;
  private long submittedHeight;
  private long repeatAtMs;

  CheckpointReporter(ReplicaContext context, ReplicaRole role, OrderLog order, Checkpoint base) {
    this.context = context;
    this.role = role;
    this.order = order;
    startHeight = base.getHeight();
    startStateRoot = base.getStateRoot();
  }

  /** Takes the released header of each checkpoint entry that may be signed. */
  void addHeader(ResultHeader header) {
    reports.put(
        header.getHeight(),
        CheckpointReport.newBuilder()
            .setHeight(header.getHeight())
            .setOrderHash(header.getOrderHash())
            .setStateRoot(header.getStateRoot())
            .setStartHeight(startHeight)
            .setStartStateRoot(startStateRoot)
            .build());
    startHeight = header.getHeight();
    startStateRoot = header.getStateRoot();
    submitReports();
  }

  @Nullable CheckpointReport findReport(long height) {
    return reports.get(height);
  }

  void handleTick() {
    reports.headMap(order.getFirstHeight()).clear();
    if (context.getNowMs() >= repeatAtMs) {
      submittedHeight = 0;
    }
    submitReports();
  }

  void repeatReports() {
    submittedHeight = 0;
    submitReports();
  }

  private void submitReports() {
    if (!role.isMember()) {
      return;
    }
    long reportedHeight = Views.getReportedHeight(role.getGroup(), role.getReplicaId());
    if (submittedHeight <= reportedHeight) {
      submittedHeight = reportedHeight;
      repeatAtMs = context.getNowMs() + context.feed.getRepeatIntervalMs(REPEAT_INTERVAL_MS);
    }
    for (CheckpointReport report : reports.tailMap(submittedHeight, false).values()) {
      submittedHeight = report.getHeight();
      context
          .outbox
          .getPayload()
          .addCheckpointReports(report.toBuilder().setReplicaId(role.getReplicaId()));
    }
  }
}
