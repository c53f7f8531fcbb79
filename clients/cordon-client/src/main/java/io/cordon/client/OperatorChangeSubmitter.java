package io.cordon.client;

import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;

/** Offers an operator change to f + 1 domains at a time until the certified history shows it. */
final class OperatorChangeSubmitter {
  private static final long POLL_INTERVAL_MS = 500;

  private final ClusterQueries queries;

  OperatorChangeSubmitter(ClusterQueries queries) {
    this.queries = queries;
  }

  OperatorChangeOutcome submitChange(SignedOperatorChange change, Deadline deadline)
      throws IOException {
    long sequence = change.getChange().getSequence();
    long checkedSequence = sequence;
    String lastReply = "none";
    while (!deadline.hasPassed()) {
      History history;
      try {
        history =
            queries.fetchState(deadline).getGlobalState().getOperatorSequence() > checkedSequence
                ? queries.fetchOperatorChanges(deadline)
                : null;
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        // The standbys that the change appoints need time to copy the state and the history.
        lastReply = String.valueOf(e.getMessage());
        deadline.sleepUpTo(POLL_INTERVAL_MS);
        continue;
      }
      if (history != null) {
        Optional<ManagementRecord> record = history.findRecord(change.getChange());
        if (record.isPresent()) {
          return record.get().getOperatorChange();
        }
        history.checkSequence(change.getChange());
        checkedSequence = history.state().getGlobalState().getOperatorSequence();
      }

      int domainCount = queries.getRoster().getMaxFaulty() + 1;
      BlockingQueue<ClusterQueries.Reply> replies =
          queries.callHosts(
              queries.rankStandbys().subList(0, domainCount),
              ClientMessage.newBuilder().setOperatorChange(change),
              ManagerMessage.ReplyCase.ACCEPTED,
              deadline);
      deadline.sleepUpTo(POLL_INTERVAL_MS);
      List<String> errors =
          replies.stream()
              .filter(reply -> reply.message() == null)
              .map(ClusterQueries.Reply::error)
              .toList();
      lastReply = errors.isEmpty() ? "accepted" : errors.getFirst();
    }
    throw new IOException(
        "change %d is not in the certified history and may still be applied; last reply: %s"
            .formatted(sequence, lastReply));
  }
}
