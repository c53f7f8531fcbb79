package io.cordon.client;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;

/** Polls a cluster until it serves. Hosts' own reports decide, so it is for start-up only. */
final class ServingProbe {
  private static final long POLL_INTERVAL_MS = 200;
  private static final long QUERY_TIMEOUT_MS = 5_000;

  /** Once every shard has a quorum, the remaining members get this long to start too. */
  private static final long STRAGGLER_WAIT_MS = 3_000;

  private final ClusterQueries queries;

  ServingProbe(ClusterQueries queries) {
    this.queries = queries;
  }

  void waitUntilServing(Deadline deadline) throws IOException {
    Deadline stragglerDeadline = null;
    String reason = "timeout";
    while (!deadline.hasPassed()) {
      try {
        boolean allMembersServe = probeCluster(deadline);
        if (stragglerDeadline == null) {
          stragglerDeadline = deadline.limitTo(STRAGGLER_WAIT_MS);
        }
        if (allMembersServe || stragglerDeadline.getRemainingMs() <= POLL_INTERVAL_MS) {
          return;
        }
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        reason = String.valueOf(e.getMessage());
      }
      deadline.sleepUpTo(POLL_INTERVAL_MS);
    }
    throw new IOException("the cluster is not serving: " + reason);
  }

  /** Returns whether all members serve, and throws if a shard has no serving quorum. */
  private boolean probeCluster(Deadline deadline) throws IOException {
    VerifiedState state = queries.fetchState(deadline.limitTo(QUERY_TIMEOUT_MS));
    if (!state.isRecent(queries.getParameters(), queries.getLogTimeMs())) {
      throw new IOException("the log has certified no recent state");
    }
    Map<Integer, HostStatus> statuses = queries.queryHosts(deadline.limitTo(QUERY_TIMEOUT_MS));
    boolean allMembersServe = true;
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      if (Views.getLearners(state.getGlobalState(), shard).getLacksHolders()) {
        throw new IOException(Copies.describeMissingHolders(shard, state.getRoster()));
      }
      View view = state.getView(shard);
      long servingCount =
          view.getMembersList().stream()
              .map(member -> HostStatuses.findReplica(statuses, member))
              .filter(replica -> replica != null && replica.getServing())
              .count();
      if (servingCount < Views.getQuorum(view)) {
        throw new IOException(
            "shard %d has %d serving members, expected at least %d"
                .formatted(shard, servingCount, Views.getQuorum(view)));
      }
      allMembersServe &= servingCount == view.getMembersCount();
    }
    return allMembersServe;
  }
}
