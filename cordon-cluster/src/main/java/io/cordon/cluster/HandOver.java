package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ChainPosition;
import io.cordon.protocol.proto.TermReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the head at which a term ends, from unsigned reports. It is the view-change rule of PBFT
 * with MACs (Castro and Liskov 2002, section 4.5), for a hash chain within one term.
 *
 * <p>Two quorums share 2q - n members, of which one is assumed correct. A head is valid if 2q - n
 * members accepted it, so a correct one holds its batches, and if it extends the prepared entries
 * of q members. A committed entry was prepared by q members, so every valid head extends it. Once q
 * correct members have reported, their highest prepared entry is a valid head.
 */
final class HandOver {
  private HandOver() {}

  static boolean isWellFormed(TermReport report) {
    long preparedOffset = report.getPreparedHeight() - report.getCommittedHeight();
    return report.getCommittedHeight() >= 0
        && report.getCommittedHeight() < Long.MAX_VALUE / 2
        && report.getOrderHashesCount() <= Limits.MAX_UNCOMMITTED_HEIGHTS + 1
        && preparedOffset >= 0
        && preparedOffset < report.getOrderHashesCount()
        && report.getOrderHashesList().stream()
            .allMatch(orderHash -> orderHash.size() == Digests.DIGEST_BYTES);
  }

  /** Returns the highest valid head, or null if more reports of distinct members are needed. */
  static @Nullable ChainPosition selectHead(
      List<TermReport> reports, int replicaCount, int quorum) {
    ChainPosition best = null;
    for (TermReport report : reports) {
      for (int i = report.getOrderHashesCount() - 1; i >= 0; i--) {
        long height = report.getCommittedHeight() + i;
        if (best != null && height <= best.getHeight()) {
          break;
        }
        ChainPosition head =
            ChainPosition.newBuilder()
                .setHeight(height)
                .setOrderHash(report.getOrderHashes(i))
                .build();
        if (isValidHead(head, reports, 2 * quorum - replicaCount, quorum)) {
          best = head;
        }
      }
    }
    return best;
  }

  private static boolean isValidHead(
      ChainPosition head, List<TermReport> reports, int overlap, int quorum) {
    List<TermReport> supporters =
        reports.stream()
            .filter(report -> head.getOrderHash().equals(findOrderHash(report, head.getHeight())))
            .toList();
    return supporters.size() >= overlap
        && reports.stream()
                .filter(report -> report.getPreparedHeight() <= head.getHeight())
                .filter(report -> countExtending(supporters, report) >= overlap)
                .count()
            >= quorum;
  }

  /** A chain with a committed entry above a height extends every committed entry up to it. */
  private static long countExtending(List<TermReport> supporters, TermReport report) {
    long height = report.getPreparedHeight();
    ByteString prepared = report.getOrderHashes((int) (height - report.getCommittedHeight()));
    return supporters.stream()
        .filter(
            other ->
                other.getCommittedHeight() > height
                    || prepared.equals(findOrderHash(other, height)))
        .count();
  }

  private static @Nullable ByteString findOrderHash(TermReport report, long height) {
    long index = height - report.getCommittedHeight();
    return index < 0 || index >= report.getOrderHashesCount()
        ? null
        : report.getOrderHashes((int) index);
  }
}
