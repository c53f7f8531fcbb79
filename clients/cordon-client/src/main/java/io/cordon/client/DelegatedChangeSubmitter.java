package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;

/** Signs a delegate's actions, and offers them until the certified history shows their outcome. */
final class DelegatedChangeSubmitter {
  private static final long POLL_INTERVAL_MS = 200;

  private final ClusterQueries queries;
  private final ByteString publicKey;
  private final Signer signer;

  DelegatedChangeSubmitter(ClusterQueries queries, ByteString publicKey, Signer signer) {
    this.queries = queries;
    this.publicKey = publicKey;
    this.signer = signer;
  }

  /** If another holder of the key uses its sequence first, the actions are signed again. */
  History submitActions(List<OperatorAction> actions, Deadline deadline) throws IOException {
    while (true) {
      VerifiedState state = queries.fetchState(deadline);
      OperatorChange change =
          OperatorChange.newBuilder()
              .setDelegateKey(publicKey)
              .setSequence(
                  findSequence(state)
                      .orElseThrow(
                          () ->
                              new IOException(
                                  "the key is no responder or registrar of this cluster")))
              .setExpiryMs(queries.getLogTimeMs() + deadline.getRemainingMs())
              .addAllActions(actions)
              .build();
      offerUntilUsed(change, deadline);
      History history = queries.fetchLaterHistory(state, deadline);
      if (history.findRecord(change).orElse(null) instanceof ManagementRecord record) {
        return new History(history.state(), List.of(record));
      }
    }
  }

  private void offerUntilUsed(OperatorChange change, Deadline deadline) throws IOException {
    SignedOperatorChange.Builder signed = SignedOperatorChange.newBuilder().setChange(change);
    signed
        .addSignaturesBuilder()
        .setSignature(
            signer.signDigest(Purpose.OPERATOR_CHANGE, MessageDigests.hashOperatorChange(change)));
    String lastReply = "none";
    while (!deadline.hasPassed()) {
      BlockingQueue<ClusterQueries.Reply> replies =
          queries.callHosts(
              queries.rankStandbys().subList(0, queries.getRoster().getMaxFaulty() + 1),
              ClientMessage.newBuilder().setOperatorChange(signed),
              ManagerMessage.ReplyCase.ACCEPTED,
              deadline);
      deadline.sleepUpTo(POLL_INTERVAL_MS);
      lastReply =
          replies.stream()
              .filter(reply -> reply.message() == null)
              .map(ClusterQueries.Reply::error)
              .findFirst()
              .orElse("accepted");
      try {
        if (!findSequence(queries.fetchState(deadline)).equals(Optional.of(change.getSequence()))) {
          return;
        }
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        lastReply = String.valueOf(e.getMessage());
      }
    }
    throw new IOException(
        "the change is not in the certified history, and may have been applied; last reply: "
            + lastReply);
  }

  private Optional<Long> findSequence(VerifiedState state) {
    return Delegates.findDelegate(state.getGlobalState().getDelegatesList(), publicKey)
        .map(Delegate::getSequence);
  }
}
