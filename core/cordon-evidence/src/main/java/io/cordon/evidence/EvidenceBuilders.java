package io.cordon.evidence;

import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.ConflictingHeaders;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.MerklePath;
import io.cordon.protocol.proto.OrderContradiction;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.TwinBlocks;
import java.util.List;

/**
 * Builds the kinds of evidence that need no execution; see also {@link WrongExecutionBuilder}. The
 * caller has verified the signatures and found the contradiction.
 */
public final class EvidenceBuilders {
  private EvidenceBuilders() {}

  public static Evidence buildConflictingBlocks(SignedBlockHeader first, SignedBlockHeader second) {
    return Evidence.newBuilder()
        .setTwinBlocks(TwinBlocks.newBuilder().setFirst(first).setSecond(second))
        .build();
  }

  public static Evidence buildConflictingHeaders(SignedHeader first, SignedHeader second) {
    return Evidence.newBuilder()
        .setConflictingHeaders(ConflictingHeaders.newBuilder().setFirst(first).setSecond(second))
        .build();
  }

  /**
   * Builds the evidence from the heads of all shards.
   *
   * @param heads the leaves of the certificate's heads root
   * @param entries from the header's height, or the entry that marks it, to the shard's head, both
   *     included
   */
  public static Evidence buildOrderContradiction(
      SignedHeader header,
      CommitCertificate certificate,
      List<OrderHead> heads,
      List<OrderEntry> entries) {
    int shard = header.getHeader().getShard();
    MerklePath headPath = MessageDigests.buildHeadsTree(heads).createPath(shard);
    return buildOrderContradiction(header, certificate, heads.get(shard), headPath, entries);
  }

  public static Evidence buildOrderContradiction(
      SignedHeader header,
      CommitCertificate certificate,
      OrderHead head,
      MerklePath headPath,
      List<OrderEntry> entries) {
    return Evidence.newBuilder()
        .setOrderContradiction(
            OrderContradiction.newBuilder()
                .setHeader(header)
                .setCertificate(certificate)
                .setHead(head)
                .setHeadPath(headPath)
                .addAllEntries(entries))
        .build();
  }
}
