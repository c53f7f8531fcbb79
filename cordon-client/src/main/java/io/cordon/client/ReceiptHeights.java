package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.SigningFence;
import io.cordon.protocol.proto.View;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Bounds the heights that have a receipt, from the members' reports of their results. */
public final class ReceiptHeights {
  private ReceiptHeights() {}

  /**
   * Of a receipt's q signers, at most n - q can be hostile and deny their result, or none with
   * {@code trustsMembers}.
   */
  public static int countCorrectSigners(View view, boolean trustsMembers) {
    int quorum = Views.getQuorum(view);
    return trustsMembers ? quorum : 2 * quorum - view.getReplicaCount();
  }

  /** Returns the member's fence, if that rules out its signature above {@code headHeight}. */
  public static Optional<SigningFence> findFence(
      Map<Integer, HostStatus> statuses, Member member, long headHeight) {
    return Optional.ofNullable(HostStatuses.findReplica(statuses, member))
        .filter(ReplicaStatus::hasFence)
        .map(ReplicaStatus::getFence)
        .filter(fence -> fence.getOrderedHeight() <= headHeight);
  }

  /**
   * Returns the action that abandons the heights that cannot get a receipt. Its first height is
   * above {@code headHeight} if there are none. Only the members that are fenced at the most common
   * certified height count, because any other can still sign any result.
   */
  public static AbandonHeights planAbandonment(
      View view, Map<Integer, HostStatus> statuses, long headHeight, boolean trustsMembers) {
    Map<Long, Set<Integer>> hostsByCertifiedHeight = new TreeMap<>();
    for (Member member : view.getMembersList()) {
      findFence(statuses, member, headHeight)
          .ifPresent(
              fence ->
                  hostsByCertifiedHeight
                      .computeIfAbsent(fence.getCertifiedHeight(), _ -> new HashSet<>())
                      .add(member.getHost()));
    }
    Map.Entry<Long, Set<Integer>> fencedHosts =
        hostsByCertifiedHeight.entrySet().stream()
            .max(Comparator.comparingInt(entry -> entry.getValue().size()))
            .orElse(Map.entry(0L, Set.of()));
    Map<Integer, HostStatus> fencedStatuses = new HashMap<>(statuses);
    fencedStatuses.keySet().retainAll(fencedHosts.getValue());
    return AbandonHeights.newBuilder()
        .setObject(view.getObject())
        .setFirstHeight(findLastPossibleHeight(view, fencedStatuses, headHeight, trustsMembers) + 1)
        .setExpectedView(view.getNumber())
        .setExpectedCertifiedHeight(fencedHosts.getKey())
        .build();
  }

  /**
   * Returns the highest height up to {@code headHeight} for which enough members can have signed
   * one result. A vacancy, or a member whose result is unknown, counts for any result. Without
   * {@code trustsMembers}, a replayed result is unknown.
   */
  static long findLastPossibleHeight(
      View view, Map<Integer, HostStatus> statuses, long headHeight, boolean trustsMembers) {
    int signerCount = countCorrectSigners(view, trustsMembers);
    long height = headHeight;
    while (height > 0
        && countPossibleSigners(view, statuses, height, trustsMembers) < signerCount) {
      height--;
    }
    return height;
  }

  private static int countPossibleSigners(
      View view, Map<Integer, HostStatus> statuses, long height, boolean trustsMembers) {
    int unknownCount = Math.max(view.getReplicaCount(), view.getMembersCount());
    int matchingCount = 0;
    Map<ByteString, Integer> countsByDigest = new HashMap<>();
    for (Member member : view.getMembersList()) {
      if (!(HostStatuses.findReplica(statuses, member) instanceof ReplicaStatus status)
          || (!trustsMembers && isReplayed(status, height))) {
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

  private static boolean isReplayed(ReplicaStatus status, long height) {
    return status.getFirstOriginalHeight() == 0 || height < status.getFirstOriginalHeight();
  }
}
