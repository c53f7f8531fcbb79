package io.cordon.client.core;

import io.cordon.client.VerifiedState;
import io.cordon.protocol.TokenBucket;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import java.util.List;

/**
 * Shows the signed headers of a rejected receipt to a member, which turns a wrong one into
 * evidence.
 */
final class ReceiptForwarder {
  private static final int REJECTED_RECEIPTS_PER_SECOND = 10;
  private static final int MAX_FORWARDED_BYTES = 64 << 10;

  private final ClientEnvironment environment;

  private final TokenBucket rejectedBudget;

  ReceiptForwarder(ClientEnvironment environment) {
    this.environment = environment;

    rejectedBudget =
        new TokenBucket(
            REJECTED_RECEIPTS_PER_SECOND,
            REJECTED_RECEIPTS_PER_SECOND,
            environment.getMonotonicTimeMs());
  }

  /** A receipt without a quorum can still hold one valid signature of a wrong header. */
  void reportRejectedReceipt(VerifiedState state, int shard, int proposer, Receipt receipt) {
    if (receipt.getSignaturesCount() > 0
        && receipt.getSerializedSize() <= MAX_FORWARDED_BYTES
        && rejectedBudget.tryAcquire(1, environment.getMonotonicTimeMs())) {
      forwardHeaders(state, shard, proposer, receipt);
    }
  }

  /** Sends to a random member, if possible one that did not sign. */
  private void forwardHeaders(VerifiedState state, int shard, int proposer, Receipt receipt) {
    List<Integer> others =
        state.getView(shard).getMembersList().stream()
            .map(Member::getHost)
            .filter(host -> host != proposer)
            .toList();
    List<Integer> signers =
        receipt.getSignaturesList().stream().map(HeaderSignature::getHost).toList();
    List<Integer> nonSigners = others.stream().filter(host -> !signers.contains(host)).toList();
    List<Integer> targets = nonSigners.isEmpty() ? others : nonSigners;
    if (targets.isEmpty()) {
      return;
    }
    int host = targets.get(environment.getRandom().nextInt(targets.size()));
    ClientMessage message =
        ClientMessage.newBuilder()
            .setReceiptSample(receipt.toBuilder().clearResult().clearPath())
            .build();
    environment.send(host, state.getRoster().getHost(host), message.toByteString());
  }
}
