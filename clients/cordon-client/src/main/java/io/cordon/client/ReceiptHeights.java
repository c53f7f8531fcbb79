package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.ReplicaPhase;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.EndorserResults;
import io.cordon.protocol.proto.FencedReplica;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.RecordedHeight;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.SigningRecord;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Bounds the heights that have a receipt, from the reports of the replicas that can have signed.
 */
public final class ReceiptHeights {
  /**
   * What operators assume beyond the threat model. Each value discards at least as much as the
   * previous one.
   */
  public enum Assumption {
    NONE,
    /** Every receipt has a correct signer, or an endorser or learner that reports its signature. */
    UNCAPTURED,
    /**
     * A height has no receipt if no quorum of the current members, or of those of its view, has one
     * result now, or if too many endorsers contradict them.
     */
    TRUSTED_MEMBERS
  }

  private ReceiptHeights() {}

  /**
   * Returns the status of the copy with which {@code member} signs or signed, if the copy has a
   * fence that rules out a signature above {@code headHeight}.
   */
  public static Optional<ReplicaStatus> findFencedCopy(
      Map<Integer, HostStatus> statuses, Member member, long headHeight) {
    return streamCopies(statuses, member).filter(copy -> isFencedAt(copy, headHeight)).findFirst();
  }

  private static Stream<ReplicaStatus> streamCopies(
      Map<Integer, HostStatus> statuses, Member member) {
    return statuses
        .getOrDefault(member.getHost(), HostStatus.getDefaultInstance())
        .getReplicasList()
        .stream()
        .filter(
            copy ->
                copy.getReplicaId() == member.getReplicaId()
                    || copy.getSigningRecord().getReplicaIdsList().contains(member.getReplicaId()));
  }

  /**
   * Returns the action that abandons the heights that cannot get a receipt. Its first height is
   * above the head if there are none. Only the copies that are fenced at the most common certified
   * height count, because any other can still sign any result.
   */
  public static AbandonHeights planAbandonment(
      Roster roster,
      UncertifiedOrder order,
      Map<Integer, HostStatus> statuses,
      Assumption assumption) {
    View view = order.currentView();
    Map<Long, Map<Member, ReplicaStatus>> copiesByCertifiedHeight = new TreeMap<>();
    for (Member member : order.listPossibleSigners()) {
      findFencedCopy(statuses, member, order.headHeight())
          .ifPresent(
              copy ->
                  copiesByCertifiedHeight
                      .computeIfAbsent(copy.getFence().getCertifiedHeight(), _ -> new HashMap<>())
                      .put(member, copy));
    }
    Map.Entry<Long, Map<Member, ReplicaStatus>> fenced =
        copiesByCertifiedHeight.entrySet().stream()
            .max(
                Comparator.comparingLong(
                    entry ->
                        entry.getValue().keySet().stream().map(Member::getHost).distinct().count()))
            .orElse(Map.entry(0L, Map.of()));

    long height = order.headHeight();
    Map<Member, ReplicaStatus> copies = fenced.getValue();
    boolean isFenced = !mayGetLaterReceipt(roster, view, copies, assumption);
    while (isFenced
        && height > Math.max(0, fenced.getKey())
        && !mayHaveReceipt(roster, order, statuses, copies, height, assumption)) {
      height--;
    }
    AbandonHeights.Builder action =
        AbandonHeights.newBuilder()
            .setObject(Views.getObjects(view).getFirstObject())
            .setFirstHeight(height + 1)
            .setExpectedView(view.getNumber())
            .setExpectedCertifiedHeight(fenced.getKey());
    int maxUnfencedCount = countRequiredUnfenced(roster, view, assumption) - 1;
    if (maxUnfencedCount >= 0) {
      action
          .setMaxUnfencedCount(maxUnfencedCount)
          .addAllFencedReplicas(listFencedReplicas(statuses, fenced.getKey(), order.headHeight()));
    }
    return action.build();
  }

  /**
   * As {@link #planAbandonment}, for a frozen shard. It orders no further request, and a host that
   * has acknowledged the freeze signs nothing more. So a height also has no receipt if no host has
   * a record of it, and one of any receipt's correct signers has answered.
   */
  public static AbandonHeights planFrozenAbandonment(
      Roster roster,
      UncertifiedOrder order,
      Map<Integer, HostStatus> statuses,
      FreezeCoverage coverage,
      Assumption assumption) {
    Map<Member, ReplicaStatus> copies = new HashMap<>();
    for (Member member : order.listPossibleSigners()) {
      if (statuses.get(member.getHost()) instanceof HostStatus status
          && coverage.isAcknowledged(status)) {
        streamCopies(statuses, member).findFirst().ifPresent(copy -> copies.put(member, copy));
      }
    }
    long height = order.headHeight();
    while (height > 0
        && (!mayHaveReceipt(roster, order, statuses, copies, height, assumption)
            || (coverage.includesCorrectSigner(height)
                && !hasEndorserResult(roster, statuses, height)))) {
      height--;
    }
    return AbandonHeights.newBuilder()
        .setObject(Views.getObjects(order.currentView()).getFirstObject())
        .setFirstHeight(height + 1)
        .setExpectedView(order.currentView().getNumber())
        .setExpectedFreezeId(coverage.getFreezeId())
        .build();
  }

  /** Returns the unfenced members that a receipt of a later view needs, which can be larger. */
  private static int countRequiredUnfenced(Roster roster, View view, Assumption assumption) {
    return IntStream.rangeClosed(view.getReplicaCount(), Limits.MAX_REPLICA_COUNT)
        .map(
            replicaCount -> {
              int quorum = Quorums.getGroupQuorum(replicaCount);
              return assumption == Assumption.TRUSTED_MEMBERS
                  ? quorum
                  : Math.min(
                      2 * quorum - replicaCount, countCorrectSigners(roster, quorum, assumption));
            })
        .min()
        .orElse(0);
  }

  private static int countCorrectSigners(Roster roster, int quorum, Assumption assumption) {
    return Math.max(assumption == Assumption.NONE ? 0 : 1, quorum - roster.getMaxFaulty());
  }

  /** Includes the learners, which keep their fence when they are promoted. */
  private static List<FencedReplica> listFencedReplicas(
      Map<Integer, HostStatus> statuses, long certifiedHeight, long headHeight) {
    List<FencedReplica> replicas = new ArrayList<>();
    new TreeMap<>(statuses)
        .forEach(
            (host, status) ->
                status.getReplicasList().stream()
                    .filter(copy -> isFencedAt(copy, headHeight))
                    .filter(copy -> copy.getFence().getCertifiedHeight() == certifiedHeight)
                    .mapToLong(ReplicaStatus::getReplicaId)
                    .max()
                    .ifPresent(
                        replicaId ->
                            replicas.add(
                                FencedReplica.newBuilder()
                                    .setReplicaId(replicaId)
                                    .setHost(host)
                                    .build())));
    return replicas;
  }

  private static boolean isFencedAt(ReplicaStatus copy, long headHeight) {
    return copy.hasFence() && copy.getFence().getOrderedHeight() <= headHeight;
  }

  /**
   * An abandonment also discards the heights that {@code view} orders until it is applied. Without
   * a quorum it orders none, and the log checks later views.
   */
  private static boolean mayGetLaterReceipt(
      Roster roster, View view, Map<Member, ReplicaStatus> copies, Assumption assumption) {
    int signerCount = countPossibleSigners(view, copies, (_, _) -> Optional.of(List.of()));
    return Views.hasQuorum(view)
        && (assumption == Assumption.TRUSTED_MEMBERS
            ? signerCount >= Views.getQuorum(view)
            : mayCompleteReceipt(roster, view, signerCount, assumption));
  }

  private static boolean mayHaveReceipt(
      Roster roster,
      UncertifiedOrder order,
      Map<Integer, HostStatus> statuses,
      Map<Member, ReplicaStatus> copies,
      long height,
      Assumption assumption) {
    boolean mayBeSigned = mayHaveQuorumSignatures(roster, order, copies, height, assumption);
    return switch (assumption) {
      case NONE -> mayBeSigned;
      case UNCAPTURED ->
          mayBeSigned
              || (hasEndorserResult(roster, statuses, height)
                  && mayHaveQuorumSignatures(roster, order, copies, height, Assumption.NONE));
      case TRUSTED_MEMBERS ->
          mayBeSigned
              && mayHaveQuorumResult(order, copies, height)
              && mayBeEndorsed(roster, order, statuses, copies, height);
    };
  }

  private static boolean hasEndorserResult(
      Roster roster, Map<Integer, HostStatus> statuses, long height) {
    return statuses.entrySet().stream()
        .filter(entry -> roster.isActiveHost(entry.getKey()))
        .map(Map.Entry::getValue)
        .anyMatch(
            status ->
                hasResult(status.getEndorserResults(), height)
                    || height <= status.getFreeze().getPrunedHeight()
                    || status.getReplicasList().stream()
                        .anyMatch(copy -> !findSignedDigests(copy, height).isEmpty()));
  }

  private static boolean hasResult(EndorserResults results, long height) {
    long index = height - results.getFirstHeight();
    return height <= results.getLastExecutedHeight()
        || (index >= 0
            && index < results.getResultDigestsCount()
            && !results.getResultDigests((int) index).isEmpty());
  }

  private static boolean mayHaveQuorumSignatures(
      Roster roster,
      UncertifiedOrder order,
      Map<Member, ReplicaStatus> copies,
      long height,
      Assumption assumption) {
    if (!(order.viewsByHeight().get(height) instanceof View view)) {
      return true;
    }
    return mayCompleteReceipt(
        roster,
        view,
        countPossibleSigners(
            view, copies, (member, copy) -> findSignedResults(member, copy, height)),
        assumption);
  }

  /**
   * Of a receipt's q signers, n - q can be faulty or f can be hostile, and deny their result. A
   * vacancy counts only as a fault. Where q is at most f, no report or fence of the members rules
   * out a receipt.
   */
  private static boolean mayCompleteReceipt(
      Roster roster, View view, int signerCount, Assumption assumption) {
    int quorum = Views.getQuorum(view);
    int vacancyCount = Math.max(0, view.getReplicaCount() - view.getMembersCount());
    return signerCount >= 2 * quorum - view.getReplicaCount()
        || signerCount - vacancyCount >= countCorrectSigners(roster, quorum, assumption);
  }

  /** After an abandonment that kept the failure, only the height's own view has members. */
  private static boolean mayHaveQuorumResult(
      UncertifiedOrder order, Map<Member, ReplicaStatus> copies, long height) {
    return Stream.of(
            order.currentView(), order.viewsByHeight().getOrDefault(height, order.currentView()))
        .allMatch(
            view ->
                countPossibleSigners(view, copies, (_, copy) -> findPresentResults(copy, height))
                    >= Views.getQuorum(view));
  }

  /** A domain that has not executed the height, or does not answer, counts for any result. */
  private static boolean mayBeEndorsed(
      Roster roster,
      UncertifiedOrder order,
      Map<Integer, HostStatus> statuses,
      Map<Member, ReplicaStatus> copies,
      long height) {
    View view = order.viewsByHeight().getOrDefault(height, order.currentView());
    long dissentingDomainCount =
        statuses.entrySet().stream()
            .filter(entry -> roster.isActiveHost(entry.getKey()))
            .filter(
                entry ->
                    contradictsQuorum(entry.getValue().getEndorserResults(), view, copies, height))
            .map(entry -> roster.getDomainOf(entry.getKey()))
            .distinct()
            .count();
    return !Endorsements.isRequired(Limits.MAX_PROTOCOL_VERSION, roster, Views.getQuorum(view))
        || roster.getActiveDomains().size() - dissentingDomainCount
            >= Endorsements.getRequiredDomainCount(roster);
  }

  /**
   * An endorser executes nothing after a root that differs, so its last result stands for later
   * heights.
   */
  private static boolean contradictsQuorum(
      EndorserResults results, View view, Map<Member, ReplicaStatus> copies, long height) {
    long index = Math.min(height - results.getFirstHeight(), results.getResultDigestsCount() - 1L);
    if (index < 0) {
      return false;
    }
    ByteString digest = results.getResultDigests((int) index);
    long differingCount =
        view.getMembersList().stream()
            .map(copies::get)
            .filter(Objects::nonNull)
            .flatMap(copy -> findPresentResults(copy, results.getFirstHeight() + index).stream())
            .filter(digests -> !digests.isEmpty() && !digests.contains(digest))
            .count();
    return differingCount
        > Math.max(view.getReplicaCount(), view.getMembersCount()) - Views.getQuorum(view);
  }

  /** A vacancy, or a member whose results are unknown, counts for any result. */
  private static int countPossibleSigners(
      View view,
      Map<Member, ReplicaStatus> copies,
      BiFunction<Member, ReplicaStatus, Optional<List<ByteString>>> resultFinder) {
    int unknownCount = Math.max(view.getReplicaCount(), view.getMembersCount());
    int matchingCount = 0;
    Map<ByteString, Integer> countsByDigest = new HashMap<>();
    for (Member member : view.getMembersList()) {
      Optional<List<ByteString>> digests =
          Optional.ofNullable(copies.get(member))
              .flatMap(copy -> resultFinder.apply(member, copy))
              .filter(results -> results.size() <= 1);
      if (digests.isPresent()) {
        unknownCount--;
        for (ByteString digest : digests.get()) {
          matchingCount = Math.max(matchingCount, countsByDigest.merge(digest, 1, Integer::sum));
        }
      }
    }
    return matchingCount + unknownCount;
  }

  /**
   * Returns what {@code member} can have signed at {@code height}, or nothing if that is unknown.
   */
  private static Optional<List<ByteString>> findSignedResults(
      Member member, ReplicaStatus copy, long height) {
    SigningRecord record = copy.getSigningRecord();
    if (!isCovered(record.getFirstHeight(), height)
        || !record.getReplicaIdsList().contains(member.getReplicaId())) {
      return Optional.empty();
    }
    return Optional.of(findSignedDigests(copy, height));
  }

  private static List<ByteString> findSignedDigests(ReplicaStatus copy, long height) {
    List<RecordedHeight> heights = copy.getSigningRecord().getHeightsList();
    long index = heights.isEmpty() ? -1 : height - heights.getFirst().getEntry().getHeight();
    return index >= 0 && index < heights.size()
        ? heights.get((int) index).getSignedDigestsList()
        : List.of();
  }

  /**
   * Returns the copy's result at {@code height}, none if it is faulted below, or nothing if that is
   * unknown.
   */
  private static Optional<List<ByteString>> findPresentResults(ReplicaStatus copy, long height) {
    long index = copy.getResultDigestsCount() - 1 - (copy.getExecutedHeight() - height);
    if (index >= 0 && index < copy.getResultDigestsCount()) {
      return Optional.of(List.of(copy.getResultDigests((int) index)));
    }
    return height > copy.getExecutedHeight() && ReplicaPhase.FAULTED.isPhaseOf(copy)
        ? Optional.of(List.of())
        : Optional.empty();
  }

  private static boolean isCovered(long firstHeight, long height) {
    return firstHeight != 0 && height >= firstHeight;
  }
}
