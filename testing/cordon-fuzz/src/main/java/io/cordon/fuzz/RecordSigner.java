package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.OrderContradiction;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.WrongExecution;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Repairs the digests and signatures of one mutated part of a record, with every host's key, so
 * that the verdict depends on the other rules.
 */
record RecordSigner(SampleRecords samples) implements UnaryOperator<Message> {
  @Override
  public Message apply(Message message) {
    return switch (message) {
      case CommitCertificate certificate -> signCertificate(certificate.toBuilder());
      case EpochChange change -> certifyMembership(change.toBuilder());
      case BlockRecord record -> signContent(record.toBuilder());
      case WrongExecution execution -> relinkOrder(execution);
      case OrderContradiction contradiction -> certifyHead(contradiction.toBuilder());
      case ReceiptRecord record -> signReceipt(record.toBuilder());
      case VerifiableRecord record -> corroborateEvidence(record.toBuilder());
      case SignedHeader _, SignedBlockHeader _ -> samples.signer.apply(message);
      default -> message;
    };
  }

  /** Binds mutated inputs to the disputed header, as an accused that invents an order can. */
  WrongExecution relinkOrder(WrongExecution evidence) {
    if (evidence.getEntriesCount() == 0
        || evidence.getEntriesCount() != evidence.getBatchesCount()) {
      return evidence;
    }
    WrongExecution.Builder linked = evidence.toBuilder();
    ByteString orderHash = evidence.getEntries(0).getPreviousOrderHash();
    for (int index = 0; index < evidence.getEntriesCount(); index++) {
      OrderEntry.Builder entry =
          linked
              .getEntriesBuilder(index)
              .setPreviousOrderHash(orderHash)
              .setBatchDigest(MessageDigests.hashBatch(evidence.getBatches(index)));
      evidence
          .getConfigsList()
          .forEach(config -> entry.setConfigDigest(MessageDigests.hashConfig(config)));
      orderHash = MessageDigests.hashOrderEntry(entry.build());
    }
    if (evidence.hasDisputed()) {
      linked.getDisputedBuilder().getHeaderBuilder().setOrderHash(orderHash);
      linked.setDisputed((SignedHeader) samples.signer.apply(linked.getDisputed()));
    }
    return linked.build();
  }

  BlockRecord signContent(BlockRecord.Builder record) {
    record
        .getBlockBuilder()
        .getHeaderBuilder()
        .setContentDigest(Digests.computeDigest(Purpose.BLOCK_CONTENT, record.getContent()));
    return record.setBlock(samples.signer.signBlock(record.getBlock())).build();
  }

  VerifiableRecord corroborateEvidence(VerifiableRecord.Builder record) {
    if (!record.hasExclusion() || record.getEpochsCount() == 0) {
      return record.build();
    }
    int lastIndex = record.getEpochsCount() - 1;
    EpochChange.Builder change = record.getEpochs(lastIndex).toBuilder();
    for (Domain.Builder domain : change.getMembershipBuilder().getDomainsBuilderList()) {
      if (domain.getExclusion().getCorroboratorsCount() > 0) {
        domain
            .getExclusionBuilder()
            .getCorroboratorsBuilder(0)
            .setEvidenceDigest(MessageDigests.hashEvidence(record.getExclusion().getEvidence()));
      }
    }
    return record.setEpochs(lastIndex, certifyMembership(change)).build();
  }

  private CommitCertificate signCertificate(CommitCertificate.Builder certificate) {
    for (int index = 0; index < certificate.getAttestationsCount(); index++) {
      int host = certificate.getAttestations(index).getHost();
      certificate.setAttestations(
          index, samples.createAttestation(host, certificate.getStatement()));
    }
    return certificate.build();
  }

  private EpochChange certifyMembership(EpochChange.Builder change) {
    CommitCertificate.Builder certificate = change.getCertificate().toBuilder();
    certificate
        .getStatementBuilder()
        .getSummaryBuilder()
        .setMembershipDigest(MessageDigests.hashMembership(change.getMembership()));
    return change.setCertificate(signCertificate(certificate)).build();
  }

  private OrderContradiction certifyHead(OrderContradiction.Builder evidence) {
    if (evidence.getEntriesCount() > 0) {
      evidence
          .getHeadBuilder()
          .setOrderHash(MessageDigests.hashOrderEntry(evidence.getEntriesList().getLast()));
    }
    MerkleTree heads = MessageDigests.buildHeadsTree(List.of(evidence.getHead()));
    CommitCertificate.Builder certificate = evidence.getCertificate().toBuilder();
    certificate.getStatementBuilder().getSummaryBuilder().setHeadsRoot(heads.getRoot());
    return evidence
        .setHeadPath(heads.createPath(0))
        .setCertificate(signCertificate(certificate))
        .build();
  }

  private ReceiptRecord signReceipt(ReceiptRecord.Builder record) {
    Receipt.Builder receipt = record.getReceiptBuilder();
    receipt
        .getResultBuilder()
        .setRequestDigest(MessageDigests.hashRequest(record.getRequest().getRequest()));
    MerkleTree results = MessageDigests.buildResultsTree(List.of(receipt.getResult()));
    receipt.setPath(results.createPath(0)).getHeaderBuilder().setResultsRoot(results.getRoot());
    for (HeaderSignature.Builder signature : receipt.getSignaturesBuilderList()) {
      signHeader(signature, receipt.getHeader(), /* isEndorsement= */ false);
    }
    for (HeaderSignature.Builder signature : receipt.getEndorsementsBuilderList()) {
      signHeader(signature, receipt.getHeader(), signature.getReplicaId() == 0);
    }
    MerkleTree views = new MerkleTree(List.of(MessageDigests.hashViews(record.getViews())));
    CommitCertificate.Builder certificate = record.getCertificate().toBuilder();
    certificate.getStatementBuilder().getSummaryBuilder().setViewsRoot(views.getRoot());
    return record
        .setViewsPath(views.createPath(0))
        .setCertificate(signCertificate(certificate))
        .build();
  }

  private void signHeader(
      HeaderSignature.Builder signature, ResultHeader header, boolean isEndorsement) {
    int host = signature.getHost();
    var unsigned = new ResultHeaders.Unsigned(signature.getReplicaId(), header, isEndorsement);
    SignedHeader signed =
        ResultHeaders.signHeaders(samples.keys.createHostSigner(host), host, List.of(unsigned))
            .getFirst();
    signature.clear().mergeFrom(signed.getSignature());
  }
}
