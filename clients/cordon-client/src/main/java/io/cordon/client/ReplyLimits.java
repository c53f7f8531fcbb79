package io.cordon.client;

import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.runtime.Channel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * The size of the replies that a client accepts. A decoded reply takes several times its size, and
 * every client is connected to hostile hosts, so only a call for bulk data admits a large one. It
 * is thread-safe.
 */
final class ReplyLimits {
  /** Exceeds a full batch's receipts, a backup chunk, and a state with hundreds of epochs. */
  private static final int BASE_BYTES = (1 << 20) + (64 << 10);

  /**
   * A certified state has the views, the head and the learners of each shard. Splits can give every
   * object a shard.
   */
  private static final int BYTES_PER_OBJECT = 256;

  /** A page of the history can end with a whole membership, and a status lists every copy. */
  private static final int MAX_REPORT_BYTES = 8 << 20;

  private final Map<Integer, Integer> largestExcessBytesByDomain = new HashMap<>();
  private volatile int commonLimitBytes;

  ReplyLimits(int objectCount) {
    commonLimitBytes = BASE_BYTES + BYTES_PER_OBJECT * objectCount;
  }

  /**
   * Returns the size that a host may send while {@code call} is open, or 0 for the common limit.
   */
  static int getMaxReplyBytes(ClientMessage.CallCase call) {
    return switch (call) {
      case BACKUP_QUERY, EVIDENCE_QUERY -> Channel.CLIENT.getMaxMessageBytes();
      case CHANGE_QUERY -> Channel.TRANSFER.getMaxMessageBytes();
      case HISTORY_QUERY, HOST_QUERY -> MAX_REPORT_BYTES;
      default -> 0;
    };
  }

  /**
   * Returns the number of objects that an admitted reply may decode to. A cluster state and
   * evidence, which alone can be larger than a transfer, consist mostly of byte strings. As small
   * objects they would take hundreds of megabytes.
   */
  int getObjectLimit(int byteCount) {
    int maxDenseBytes = Math.max(commonLimitBytes, Channel.TRANSFER.getMaxMessageBytes());
    return Messages.getObjectLimit(Math.min(byteCount, maxDenseBytes));
  }

  boolean isWithinCommonLimit(int byteCount) {
    return byteCount <= commonLimitBytes;
  }

  /**
   * Records a reply above the common limit. A state grows with the cluster's epochs and views, so
   * the limit rises to twice a size that more than {@code maxFaulty} domains have announced.
   */
  synchronized void recordExcess(int domain, int byteCount, int maxFaulty) {
    largestExcessBytesByDomain.merge(domain, byteCount, Math::max);
    largestExcessBytesByDomain.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(maxFaulty)
        .findFirst()
        .ifPresent(correctBytes -> commonLimitBytes = Math.max(commonLimitBytes, 2 * correctBytes));
  }
}
