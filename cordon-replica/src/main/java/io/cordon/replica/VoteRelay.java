package io.cordon.replica;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.replica.proto.AgreementMessage;
import io.cordon.replica.proto.VoteSignature;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Signs votes, and at the primary collects q of them into one message. A phase then takes 2(n - 1)
 * messages in place of n(n - 1), for one more hop and up to q - 1 verifications at each member.
 */
final class VoteRelay {
  private final ReplicaContext context;
  private final Map<AgreementMessage, AgreementMessage.Builder> certificates = new HashMap<>();

  VoteRelay(ReplicaContext context) {
    this.context = context;
  }

  AgreementMessage signVote(AgreementMessage vote) {
    return vote.toBuilder()
        .addSignatures(
            VoteSignature.newBuilder()
                .setHost(context.localHost)
                .setSignature(context.hostSigner.signDigest(Purpose.GROUP_VOTE, hashVote(vote))))
        .build();
  }

  boolean isValidSignature(AgreementMessage vote, VoteSignature signature) {
    try {
      context.cluster.verifyHostSignature(
          context.clusterState.getRoster(),
          signature.getHost(),
          Purpose.GROUP_VOTE,
          hashVote(vote),
          signature.getSignature());
      return true;
    } catch (InvalidMessageException e) {
      context.metrics.rejectedItems.accept(1);
      return false;
    }
  }

  /** Takes one signature per host and height, and returns the message that has q, or else null. */
  @Nullable AgreementMessage collectSignature(
      AgreementMessage vote, VoteSignature signature, int quorum) {
    AgreementMessage.Builder certificate =
        certificates.computeIfAbsent(vote, AgreementMessage::toBuilder).addSignatures(signature);
    return certificate.getSignaturesCount() == quorum ? certificate.build() : null;
  }

  void discardThrough(long height) {
    certificates
        .keySet()
        .removeIf(
            vote ->
                (vote.hasCommit() ? vote.getCommit() : vote.getPrepare()).getHeight() <= height);
  }

  private static ByteString hashVote(AgreementMessage vote) {
    return Digests.computeDigest(Purpose.GROUP_VOTE, vote);
  }
}
