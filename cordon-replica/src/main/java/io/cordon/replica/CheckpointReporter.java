package io.cordon.replica;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ResultHeader;
import java.util.TreeMap;

/** Submits a member's checkpoint headers in order of height, until the log has accepted them. */
final class CheckpointReporter {
  private static final long REPEAT_INTERVAL_MS = 500;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final TreeMap<Long, ResultHeader> unreportedHeaders = new TreeMap<>();
  private long repeatAtMs;

  CheckpointReporter(ReplicaContext context, ReplicaRole role) {
    this.context = context;
    this.role = role;
  }

  /** Takes the released header of a checkpoint entry. */
  void addHeader(ResultHeader header) {
    if (role.isMember() && header.getHeight() > getReportedHeight()) {
      if (unreportedHeaders.isEmpty()) {
        repeatAtMs = context.getNowMs() + context.feed.getRepeatIntervalMs(REPEAT_INTERVAL_MS);
      }
      unreportedHeaders.put(header.getHeight(), header);
      submitHeader(header);
    }
  }

  void handleTick() {
    unreportedHeaders.headMap(getReportedHeight(), true).clear();
    if (context.getNowMs() >= repeatAtMs) {
      repeatReports();
    }
  }

  void repeatReports() {
    repeatAtMs = context.getNowMs() + context.feed.getRepeatIntervalMs(REPEAT_INTERVAL_MS);
    unreportedHeaders.tailMap(getReportedHeight(), false).values().forEach(this::submitHeader);
  }

  private long getReportedHeight() {
    return role.isMember()
        ? Views.getReportedHeight(role.getGroup(), role.getReplicaId())
        : Long.MAX_VALUE;
  }

  private void submitHeader(ResultHeader header) {
    context.signer.signHeader(
        role.getReplicaId(), header, signed -> context.outbox.getPayload().addHeaders(signed));
  }
}
