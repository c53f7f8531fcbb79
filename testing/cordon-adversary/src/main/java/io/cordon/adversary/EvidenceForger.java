package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.evidence.EvidenceBuilders;
import io.cordon.evidence.EvidenceVerifier;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.Offer;
import io.cordon.evidence.proto.OfferReply;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Builds evidence against correct hosts from what they really signed, and offers it to others. */
final class EvidenceForger {
  private static final int MAX_OPEN_OFFERS = 256;

  private final AttackContext attack;
  private final LruCache<Corroboration, ByteString> deliveries = new LruCache<>(MAX_OPEN_OFFERS);

  private final IntPredicate receiverFilter;

  EvidenceForger(AttackContext attack) {
    this(attack, _ -> true);
  }

  EvidenceForger(AttackContext attack, IntPredicate receiverFilter) {
    this.receiverFilter = receiverFilter;
    this.attack = attack;
  }

  /** Offers a forgery to {@code receiverCount} correct hosts; a state proof has the given size. */
  void offerForgery(int receiverCount, int proofBytes) {
    Evidence evidence =
        attack.getRandom().nextInt(5) == 0
            ? forgeConflictingBlocks()
            : forgeHeaderEvidence(proofBytes);
    List<Integer> receivers =
        attack.drawElements(attack.listCorrectHosts(), receiverCount).stream()
            .filter(receiverFilter::test)
            .toList();
    Corroboration claim =
        EvidenceVerifier.createClaim(evidence, attack.getView().getRoster())
            .setEvidenceDigest(MessageDigests.hashEvidence(evidence))
            .build();
    deliveries.put(
        claim,
        RelayMessage.newBuilder()
            .setDelivery(
                ClaimedEvidence.newBuilder().setClaim(claim).setEvidence(evidence.toByteString()))
            .build()
            .toByteString());
    ByteString offer =
        RelayMessage.newBuilder()
            .setOffer(
                Offer.newBuilder().setClaim(claim).setEvidenceBytes(evidence.getSerializedSize()))
            .build()
            .toByteString();
    receivers.forEach(receiver -> attack.sendMessage(receiver, Channel.EVIDENCE, offer));
    attack.countAction("evidence_offered", receivers.size());
  }

  /** Delivers a forgery if {@code message} requests it, and counts the rejections. */
  void observeMessage(int host, Channel channel, ByteString message) {
    if (channel != Channel.EVIDENCE || !attack.isCorrectHost(host)) {
      return;
    }
    OfferReply reply = Messages.parseTrusted(RelayMessage.parser(), message).getOfferReply();
    if (deliveries.get(reply.getClaim()) instanceof ByteString delivery) {
      if (reply.getStatus() == OfferStatus.OFFER_STATUS_REQUESTED) {
        attack.countAction("evidence_delivered", 1);
        attack.sendMessage(host, Channel.EVIDENCE, delivery);
      } else if (reply.getStatus() == OfferStatus.OFFER_STATUS_REJECTED) {
        attack.countAction("evidence_rejected", 1);
      }
    }
  }

  /** Disputes a real report as it is, or with a root that its block does not have. */
  private Evidence forgeReportEvidence(int proofBytes) {
    List<BlockRecord> records = attack.drawElements(attack.observations().listCorrectReports(), 1);
    if (records.isEmpty()) {
      return forgeConflictingBlocks();
    }
    BlockRecord.Builder record = records.getFirst().toBuilder();
    if (attack.getRandom().nextBoolean()) {
      record.getReportBuilder().setStateRoot(drawDigest());
    }
    WrongExecution.Builder execution =
        WrongExecution.newBuilder()
            .setDisputedReport(record)
            .addConfigs(attack.getView().getClients().getConfig())
            .setStateProof(attack.drawBytes(proofBytes));
    ByteString orderHash = record.getReport().getOrderHash();
    while (attack.observations().findEntry(orderHash) instanceof OrderEntry entry
        && entry.getHeight() > record.getReport().getStartHeight()) {
      execution
          .addEntries(0, entry)
          .addBatches(
              0,
              Objects.requireNonNullElse(
                  attack.observations().findBatch(entry.getBatchDigest()),
                  Batch.getDefaultInstance()));
      orderHash = entry.getPreviousOrderHash();
    }
    return Evidence.newBuilder().setWrongExecution(execution).build();
  }

  private Evidence forgeConflictingBlocks() {
    List<SignedBlockHeader> blocks =
        attack.drawElements(attack.observations().listCorrectBlocks(), Integer.MAX_VALUE);
    SignedBlockHeader first =
        blocks.isEmpty()
            ? SignedBlockHeader.newBuilder().setHost(attack.listCorrectHosts().getFirst()).build()
            : blocks.getFirst();
    SignedBlockHeader second =
        switch (attack.getRandom().nextInt(3)) {
          case 0 ->
              blocks.reversed().stream()
                  .filter(block -> block.getHost() == first.getHost())
                  .findFirst()
                  .orElse(first);
          case 1 ->
              first.toBuilder()
                  .setHeader(first.getHeader().toBuilder().setContentDigest(drawDigest()))
                  .build();
          default ->
              Messages.parseTrusted(
                      EncodedBlock.parser(),
                      attack.signBlock(
                          first.getHeader().toBuilder(),
                          BlockContent.newBuilder(),
                          ByteString.EMPTY))
                  .getSignedHeader();
        };
    return EvidenceBuilders.buildConflictingBlocks(first, second);
  }

  private Evidence forgeHeaderEvidence(int proofBytes) {
    List<SignedHeader> headers =
        attack.drawElements(attack.observations().listCorrectHeaders(), Integer.MAX_VALUE);
    if (headers.isEmpty() || attack.getRandom().nextInt(4) == 0) {
      return forgeReportEvidence(proofBytes);
    }
    SignedHeader real = headers.getFirst();
    long replicaId = real.getSignature().getReplicaId();
    SignedHeader other =
        headers.reversed().stream()
            .filter(header -> header.getSignature().getReplicaId() == replicaId)
            .findFirst()
            .orElse(real);
    ResultHeader altered = real.getHeader().toBuilder().setStateRoot(drawDigest()).build();
    OrderEntry entry =
        Objects.requireNonNullElse(
            attack.observations().findEntry(real.getHeader().getOrderHash()),
            OrderEntry.getDefaultInstance());
    return switch (attack.getRandom().nextInt(6)) {
      case 0 -> EvidenceBuilders.buildConflictingHeaders(real, other);
      case 1 ->
          EvidenceBuilders.buildConflictingHeaders(
              real, real.toBuilder().setHeader(altered).build());
      case 2 ->
          EvidenceBuilders.buildConflictingHeaders(real, attack.signHeader(replicaId, altered));
      case 3 -> forgeContradiction(real, entry);
      case 4 ->
          forgeExecution(WrongExecution.newBuilder().setStart(other), real, entry, proofBytes);
      default -> forgeExecution(WrongExecution.newBuilder(), real, entry, proofBytes);
    };
  }

  /** The invented order is consistent, and every standby of the coalition attests it. */
  private Evidence forgeContradiction(SignedHeader real, OrderEntry entry) {
    OrderEntry invented = entry.toBuilder().setBatchDigest(drawDigest()).build();
    OrderHead head =
        OrderHead.newBuilder()
            .setShard(invented.getShard())
            .setHeight(invented.getHeight())
            .setOrderHash(MessageDigests.hashOrderEntry(invented))
            .build();
    MerkleTree heads = MessageDigests.buildHeadsTree(List.of(head));
    CommitCertificate.Builder certificate = attack.observations().getCertificate().toBuilder();
    certificate.getStatementBuilder().getSummaryBuilder().setHeadsRoot(heads.getRoot());
    ByteString digest = MessageDigests.hashStatement(certificate.getStatement());
    for (int host : attack.coalition().getHosts()) {
      certificate.addAttestations(
          0,
          Attestation.newBuilder()
              .setHost(host)
              .setSignature(
                  attack.coalition().getSigner(host).signDigest(Purpose.COMMIT_STATEMENT, digest)));
    }
    return EvidenceBuilders.buildOrderContradiction(
        real, certificate.build(), head, heads.createPath(0), List.of(invented));
  }

  /** The inputs are the real ones, so verification gets as far as the state proof. */
  private Evidence forgeExecution(
      WrongExecution.Builder execution, SignedHeader real, OrderEntry entry, int proofBytes) {
    execution
        .setDisputed(real)
        .addEntries(entry)
        .addBatches(
            Objects.requireNonNullElse(
                attack.observations().findBatch(entry.getBatchDigest()),
                Batch.getDefaultInstance()))
        .addConfigs(attack.getView().getClients().getConfig())
        .setStateProof(attack.drawBytes(proofBytes));
    return Evidence.newBuilder().setWrongExecution(execution).build();
  }

  private ByteString drawDigest() {
    return attack.drawBytes(Digests.DIGEST_BYTES);
  }
}
