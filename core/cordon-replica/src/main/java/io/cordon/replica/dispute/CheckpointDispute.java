package io.cordon.replica.dispute;

import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.RecordQuery;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.CheckpointTracker;
import io.cordon.replica.store.ReplicaRole;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns reports that differ from one copy's own into evidence. That excludes their domains and, if
 * a captured group has certified the wrong root, voids the checkpoint.
 */
public final class CheckpointDispute {
  private static final long RETRY_INTERVAL_MS = 500;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final CheckpointTracker checkpoints;
  private final CheckpointReporter reporter;
  private final ExecutionProver prover;
  private long nextAttemptMs = Long.MIN_VALUE;
  private boolean retry;

  public CheckpointDispute(
      ReplicaContext context,
      ReplicaRole role,
      CheckpointTracker checkpoints,
      CheckpointReporter reporter,
      ExecutionProver prover) {
    this.context = context;
    this.role = role;
    this.checkpoints = checkpoints;
    this.reporter = reporter;
    this.prover = prover;
  }

  /**
   * Asks for the first disputed height and a random one, so an unprovable report hides no other.
   */
  public void handleTick() {
    List<Long> disputedHeights = role.getGroup().getDisputedHeightsList();
    Checkpoint refutable = findRefutable();
    if (disputedHeights.isEmpty() && refutable == null) {
      retry = false;
    } else if (context.getNowMs() >= nextAttemptMs) {
      Set<Long> heights = new TreeSet<>();
      if (refutable != null) {
        heights.add(refutable.getHeight());
      }
      if (!disputedHeights.isEmpty()) {
        heights.add(disputedHeights.getFirst());
        heights.add(
            disputedHeights.get(context.environment.getRandom().nextInt(disputedHeights.size())));
      }
      boolean repeated = retry;
      heights.stream()
          .map(reporter::findReport)
          .filter(Objects::nonNull)
          .forEach(own -> fetchDissent(own, repeated));
      reporter.listSteps().forEach(step -> fetchDissent(step, /* repeated= */ false));
    }
  }

  /** Returns the first certified checkpoint with a wrong root, while an earlier one is listed. */
  private @Nullable Checkpoint findRefutable() {
    return checkpoints.getFirstDisputed() instanceof Checkpoint disputed
            && disputed.getHeight() > role.getGroup().getCheckpoints(0).getHeight()
        ? disputed
        : null;
  }

  private void fetchDissent(CheckpointReport own, boolean repeated) {
    RecordQuery query =
        RecordQuery.newBuilder()
            .setShard(role.getShard())
            .setHeight(own.getHeight())
            .setStartStateRoot(own.getStartStateRoot())
            .setStateRoot(own.getStateRoot())
            .build();
    context.outputs.fetchRecords(query, repeated, record -> proveDissent(own, record));
    nextAttemptMs = context.getNowMs() + RETRY_INTERVAL_MS;
    retry = true;
  }

  private void proveDissent(CheckpointReport own, BlockRecord record) {
    CheckpointReport report = record.getReport();
    int host = record.getBlock().getHost();
    BooleanSupplier isNeeded =
        () ->
            context.canAccuse(host)
                || (findRefutable() instanceof Checkpoint wrong
                    && wrong.getStateRoot().equals(report.getStateRoot()));
    if (report.getStartHeight() == own.getStartHeight()
        && report.getOrderHash().equals(own.getOrderHash())
        && isNeeded.getAsBoolean()) {
      prover.proveStatement(
          host,
          WrongExecution.newBuilder().setDisputedReport(record).build(),
          own.getStartHeight(),
          own.getHeight(),
          isNeeded);
    }
  }
}
