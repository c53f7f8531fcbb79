package io.cordon.replica.dispute;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.StepDemand;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps one copy's checkpoint reports, and submits them in order until the log has them. */
public final class CheckpointReporter {
  private static final long REPEAT_INTERVAL_MS = 500;

  /** The steps of the longest range take eight blocks. */
  private static final long STEP_REPEAT_INTERVAL_MS = 2_000;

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
  private long nextStepsMs = Long.MIN_VALUE;

  public CheckpointReporter(
      ReplicaContext context, ReplicaRole role, OrderLog order, Checkpoint base) {
    this.context = context;
    this.role = role;
    this.order = order;
    startHeight = base.getHeight();
    startStateRoot = base.getStateRoot();
  }

  /** Takes the released header of each checkpoint entry that may be signed. */
  public void addHeader(ResultHeader header) {
    reports.put(header.getHeight(), createReport(startHeight, startStateRoot, header));
    startHeight = header.getHeight();
    startStateRoot = header.getStateRoot();
    submitReports();
  }

  @Nullable CheckpointReport findReport(long height) {
    return reports.get(height);
  }

  /** Returns the steps of the range that the log demands, or none if the copy lacks one. */
  List<CheckpointReport> listSteps() {
    StepDemand demand = role.getGroup().getStepDemand();
    if (!(reports.get(demand.getEndHeight()) instanceof CheckpointReport range)) {
      return List.of();
    }
    List<CheckpointReport> steps = new ArrayList<>();
    ByteString root = range.getStartStateRoot();
    for (long height = range.getStartHeight() + 1; height <= range.getHeight(); height++) {
      if (!(order.findHeader(height) instanceof ResultHeader header)
          || !order.getPosition(height).signable) {
        return List.of();
      }
      steps.add(createReport(height - 1, root, header));
      root = header.getStateRoot();
    }
    return steps;
  }

  public void handleTick() {
    if (role.isHolder()
        && role.getGroup().getStepDemand().getReplicaIdsList().contains(role.getReplicaId())
        && context.getNowMs() >= nextStepsMs) {
      nextStepsMs = context.getNowMs() + STEP_REPEAT_INTERVAL_MS;
      listSteps().forEach(this::submitReport);
    }
    reports.headMap(order.getFirstHeight()).clear();
    if (context.getNowMs() >= repeatAtMs) {
      submittedHeight = 0;
    }
    submitReports();
  }

  public void repeatReports() {
    submittedHeight = 0;
    submitReports();
  }

  private void submitReports() {
    if (!role.isHolder()) {
      return;
    }
    long reportedHeight = Views.getReportedHeight(role.getGroup(), role.getReplicaId());
    if (submittedHeight <= reportedHeight) {
      submittedHeight = reportedHeight;
      repeatAtMs = context.getNowMs() + context.feed.getRepeatIntervalMs(REPEAT_INTERVAL_MS);
    }
    for (CheckpointReport report : reports.tailMap(submittedHeight, false).values()) {
      submittedHeight = report.getHeight();
      submitReport(report);
    }
  }

  private void submitReport(CheckpointReport report) {
    context
        .outbox
        .getPayload()
        .addCheckpointReports(report.toBuilder().setReplicaId(role.getReplicaId()));
  }

  private static CheckpointReport createReport(
      long startHeight, ByteString startRoot, ResultHeader end) {
    return CheckpointReport.newBuilder()
        .setHeight(end.getHeight())
        .setOrderHash(end.getOrderHash())
        .setStateRoot(end.getStateRoot())
        .setStartHeight(startHeight)
        .setStartStateRoot(startRoot)
        .build();
  }
}
