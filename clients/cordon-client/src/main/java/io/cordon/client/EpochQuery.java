package io.cordon.client;

import io.cordon.client.core.EpochConfirmation;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.AuditResult;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.ReceiptAudit;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;

/** Applies {@link EpochConfirmation} to the commands that only read a certified state. */
record EpochQuery(ClusterIdentity cluster, ClusterQueries queries) {
  private enum Result {
    CONFIRMED,
    LATER_EPOCH_REPORTED,
    UNCONFIRMED
  }

  /** Returns {@code state}, or that of a later epoch. */
  VerifiedState confirmState(VerifiedState state, Deadline deadline) throws IOException {
    VerifiedState newest = state;
    Result result = collectReports(newest.getRoster(), deadline);
    if (result == Result.LATER_EPOCH_REPORTED) {
      newest = queries.fetchState(deadline, /* needsQuorum= */ true);
      result = collectReports(newest.getRoster(), deadline);
    }
    if (result != Result.CONFIRMED) {
      throw new IOException(
          "too few domains have confirmed within 10 minutes that epoch %d is the latest"
              .formatted(newest.getRoster().getEpoch()));
    }
    return newest;
  }

  private Result collectReports(Roster roster, Deadline deadline) throws IOException {
    EpochConfirmation confirmation = new EpochConfirmation(cluster);
    long logTimeMs = queries.getLogTimeMs();
    if (confirmation.isConfirmed(roster, logTimeMs)) {
      return Result.CONFIRMED;
    }
    List<Integer> hosts = queries.rankStandbys();
    BlockingQueue<ClusterQueries.Reply> replies =
        queries.callHosts(
            hosts,
            ClientMessage.newBuilder().setReceiptAudit(ReceiptAudit.getDefaultInstance()),
            ManagerMessage.ReplyCase.AUDIT_RESULT,
            deadline);
    Result result = Result.UNCONFIRMED;
    for (int count = 0; count < hosts.size(); count++) {
      // A lagging standby must not replace the report of another in its domain.
      if (deadline.pollQueue(replies) instanceof ClusterQueries.Reply reply
          && reply.message() instanceof ManagerMessage message
          && roster.isActiveHost(reply.host())
          && confirmation
              .listMissingDomains(roster, logTimeMs)
              .contains(roster.getDomainOf(reply.host()))) {
        AuditResult report = message.getAuditResult();
        confirmation.addReport(roster, reply.host(), report.getEpoch(), report.getLogTimeMs());
        if (confirmation.isConfirmed(roster, logTimeMs)) {
          return Result.CONFIRMED;
        }
        result = report.getEpoch() > roster.getEpoch() ? Result.LATER_EPOCH_REPORTED : result;
      }
    }
    return result;
  }
}
