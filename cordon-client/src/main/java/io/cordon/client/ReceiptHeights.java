package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import java.util.HashMap;
import java.util.Map;

/** Bounds the heights that have a receipt, from the members' reports of their results. */
public final class ReceiptHeights {
  private ReceiptHeights() {}

  /** Of a receipt's q signers, at most n - q can be hostile and deny their result. */
  public static int countCorrectSigners(View view) {
    return 2 * Views.getQuorum(view) - view.getReplicaCount();
  }

  /**
   * Returns the highest height up to {@code headHeight} for which {@code signerCount} members can
   * have signed one result. A vacancy, or a member whose result is unknown, counts for any result.
   */
  public static long findLastPossibleHeight(
      View view, Map<Integer, HostStatus> statuses, long headHeight, int signerCount) {
    long height = headHeight;
    while (height > 0 && countPossibleSigners(view, statuses, height) < signerCount) {
      height--;
    }
    return height;
  }

  private static int countPossibleSigners(
      View view, Map<Integer, HostStatus> statuses, long height) {
    int unknownCount = Math.max(view.getReplicaCount(), view.getMembersCount());
    int matchingCount = 0;
    Map<ByteString, Integer> countsByDigest = new HashMap<>();
    for (Member member : view.getMembersList()) {
      // A member that joined later has replayed the height, and so reproduces a certified result.
      if (!(HostStatuses.findReplica(statuses, member) instanceof ReplicaStatus status)) {
        continue;
      }
      long index = status.getResultDigestsCount() - 1 - (status.getExecutedHeight() - height);
      if (index >= 0 && index < status.getResultDigestsCount()) {
        unknownCount--;
        matchingCount =
            Math.max(
                matchingCount,
                countsByDigest.merge(status.getResultDigests((int) index), 1, Integer::sum));
      } else if (height > status.getExecutedHeight() && status.getPhase().equals("faulted")) {
        unknownCount--;
      }
    }
    return matchingCount + unknownCount;
  }
}
