package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.TokenBucket;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MemberStatus;
import io.cordon.protocol.proto.OrderedHeight;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.SignedGap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Fetches the batches of one replica's gaps from their voters, one gap at a time.
 *
 * <p>A witness cannot tell a replica that voters starve from one that pretends. So a gap buys a
 * fixed time, in which all witnesses together can supply the replica, and more only while no voter
 * serves this witness either. That cannot happen in a group with a correct voter.
 */
final class Handover {
  /** One voter is asked first, and after each such interval as many more as have been asked. */
  private static final long WIDENING_INTERVAL_MS = 200;

  /**
   * Twice what the log orders for each witness while a member lags. Every witness adds this to the
   * voters' load.
   */
  private static final int KIB_PER_SECOND = 256;

  private static final int BURST_KIB = 2 * ProbedCopy.MAX_GAP_KIB;

  /** For a member that has reported every checkpoint, and so is not visibly behind. */
  private static final int MAX_CURRENT_MEMBER_HEIGHTS = 8;

  private static final long REPEAT_INTERVAL_MS = 1_000;

  /** IDLE, then QUEUED by a gap, and FETCHING from the next poll until no batch is missing. */
  private enum Phase {
    IDLE,
    QUEUED,
    FETCHING
  }

  private final ProbeClock clock;
  private final TokenBucket allowanceKib;
  private final Predicate<SignedGap> signatureCheck;
  private final Set<Long> missingHeights = new TreeSet<>();
  private final Map<ByteString, OrderedHeight> missingBatches = new LinkedHashMap<>();
  private final Map<Long, ProbeClock.Instant> demandTimesByVoter = new TreeMap<>();
  private Phase phase = Phase.IDLE;
  private SignedGap gap = SignedGap.getDefaultInstance();
  private long nextDemandMs;
  private long lastGapMs = Long.MIN_VALUE / 2;
  private long withheldSinceMs = Long.MAX_VALUE;
  private long exemptUntilMs = Long.MIN_VALUE;

  Handover(ProbeClock clock, Predicate<SignedGap> signatureCheck) {
    this.signatureCheck = signatureCheck;
    this.clock = clock;
    allowanceKib = new TokenBucket(KIB_PER_SECOND, BURST_KIB, clock.getNow().timeMs());
  }

  /** Takes a gap from the replica's host. Its signature is checked only before voters get it. */
  void acceptGap(SignedGap signed) {
    if (phase == Phase.IDLE) {
      phase = Phase.QUEUED;
      gap = signed;
      missingHeights.addAll(signed.getGap().getHeightsList());
      demandTimesByVoter.clear();
      nextDemandMs = getNowMs();
    }
  }

  boolean isActive() {
    return phase != Phase.IDLE;
  }

  /** Returns the heights that the next status must describe. */
  Set<Long> prepareQuery() {
    if (phase == Phase.QUEUED) {
      phase = Phase.FETCHING;
    }
    return missingHeights;
  }

  /**
   * Drops the heights that {@code replicaId} has voted for, and the settled ones: voters may delete
   * those, and the replica can install their checkpoint.
   */
  void applyStatus(ShardStatus status, long replicaId) {
    if (phase == Phase.IDLE || phase == Phase.QUEUED) {
      return;
    }
    long ownMask =
        status.getMembersList().stream()
            .filter(member -> member.getMember().getReplicaId() == replicaId)
            .mapToLong(MemberStatus::getVoterMask)
            .sum();
    missingHeights.removeIf(
        height -> height <= status.getSettledHeight() || height > status.getHeadHeight());
    if (status.getMembersList().stream()
        .anyMatch(
            member ->
                member.getVoterMask() == ownMask
                    && member.getReportedHeight() >= status.getLastCheckpointHeight())) {
      missingHeights.retainAll(missingHeights.stream().limit(MAX_CURRENT_MEMBER_HEIGHTS).toList());
    }
    missingBatches.clear();
    Set<Long> discardedHeights = new TreeSet<>(missingHeights);
    for (OrderedHeight item : status.getHeightsList()) {
      discardedHeights.remove(item.getHeight());
      // Every replica has the empty batch, whose size is 0.
      if (item.getBatchKib() == 0 || (item.getVoterMask() & ownMask) != 0) {
        missingHeights.remove(item.getHeight());
      } else if (missingHeights.contains(item.getHeight())) {
        missingBatches.put(item.getBatchDigest(), item);
      }
    }
    phase = missingHeights.isEmpty() ? Phase.IDLE : Phase.FETCHING;
    if (phase == Phase.FETCHING) {
      lastGapMs = getNowMs();
    }
    recordWithholding(
        !discardedHeights.isEmpty()
            || missingBatches.values().stream().anyMatch(item -> isWithheld(item, status)));
  }

  /** Returns whether the batch with {@code digest} was missing, and must be forwarded. */
  boolean acceptBatch(ByteString digest) {
    return missingBatches.remove(digest) instanceof OrderedHeight item
        && missingHeights.remove(item.getHeight());
  }

  /**
   * Returns the time that is added to the allowance for the replica's headers and reports. It is
   * long unless the replica is {@code needed}: one that q members have overtaken delays no receipt.
   */
  long getExtensionMs(boolean needed) {
    if (getNowMs() <= exemptUntilMs) {
      return Integer.MAX_VALUE;
    }
    if (getNowMs() - lastGapMs > REPEAT_INTERVAL_MS + clock.getGapAllowanceMs()) {
      return 0;
    }
    return needed ? clock.getGapAllowanceMs() : clock.getBacklogAllowanceMs();
  }

  /** Returns by how much the batches that {@code voter} must serve are late, or 0. */
  long getVoterOverdueMs(MemberStatus voter, long extensionMs) {
    return demandTimesByVoter.get(voter.getMember().getReplicaId())
                instanceof ProbeClock.Instant start
            && !listVotedHeights(voter).isEmpty()
        ? clock.getMessageOverdueMs(start.addTime(extensionMs))
        : 0;
  }

  /**
   * Sends the demands that are due, as far as {@code budget} accepts their sizes in KiB. Voters are
   * not asked for a height that {@code localRelay} supplies.
   */
  void demandBatches(
      List<MemberStatus> members,
      IntPredicate budget,
      LongPredicate localRelay,
      BiConsumer<Member, Demand> sender) {
    int totalKib = missingBatches.values().stream().mapToInt(OrderedHeight::getBatchKib).sum();
    if (totalKib > ProbedCopy.MAX_GAP_KIB) {
      discardGap();
    }
    boolean first = demandTimesByVoter.isEmpty();
    if (missingBatches.isEmpty()
        || getNowMs() < nextDemandMs
        || (first && !allowanceKib.hasTokens(totalKib, getNowMs()))
        || !budget.test(totalKib)) {
      return;
    }
    if (first && !signatureCheck.test(gap)) {
      discardGap();
      return;
    }
    allowanceKib.chargeTokens(first ? totalKib : 0);
    missingBatches
        .values()
        .removeIf(
            item -> localRelay.test(item.getHeight()) && missingHeights.remove(item.getHeight()));
    List<MemberStatus> voters =
        members.stream().filter(member -> !listVotedHeights(member).isEmpty()).toList();
    List<MemberStatus> newVoters =
        voters.stream()
            .filter(voter -> !demandTimesByVoter.containsKey(voter.getMember().getReplicaId()))
            .toList();
    int newCount = Math.min(newVoters.size(), Math.max(1, demandTimesByVoter.size()));
    nextDemandMs =
        getNowMs() + (newCount < newVoters.size() ? WIDENING_INTERVAL_MS : REPEAT_INTERVAL_MS);
    for (MemberStatus voter : newCount == 0 ? voters : newVoters.subList(0, newCount)) {
      demandTimesByVoter.putIfAbsent(voter.getMember().getReplicaId(), clock.getNow());
      sender.accept(
          voter.getMember(),
          Demand.newBuilder().setGap(gap).addAllBatchHeights(listVotedHeights(voter)).build());
    }
  }

  /** The replica gets as long to catch up as the batch was withheld, and one gap's time more. */
  private void recordWithholding(boolean withheld) {
    withheldSinceMs = withheld ? Math.min(withheldSinceMs, getNowMs()) : Long.MAX_VALUE;
    if (withheld) {
      exemptUntilMs =
          Math.max(exemptUntilMs, 2 * getNowMs() - withheldSinceMs + clock.getGapAllowanceMs());
    }
  }

  private boolean isWithheld(OrderedHeight item, ShardStatus status) {
    return status.getMembersList().stream()
        .allMatch(
            member ->
                (item.getVoterMask() & member.getVoterMask()) == 0
                    || getVoterOverdueMs(member, /* extensionMs= */ 0) > 0);
  }

  private List<Long> listVotedHeights(MemberStatus voter) {
    return missingBatches.values().stream()
        .filter(item -> (item.getVoterMask() & voter.getVoterMask()) != 0)
        .map(OrderedHeight::getHeight)
        .toList();
  }

  private void discardGap() {
    missingHeights.clear();
    missingBatches.clear();
  }

  private long getNowMs() {
    return clock.getNow().timeMs();
  }
}
