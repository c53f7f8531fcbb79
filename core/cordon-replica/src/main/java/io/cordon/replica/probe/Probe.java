package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.proto.MemberStatus;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.protocol.proto.Vote;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.StopReason;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a witness has demanded of one member and not yet seen. */
final class Probe {
  /**
   * One unanswered item runs the clock, so further ones would only add work. The limits are for
   * each requester, so that none can use up those of another.
   */
  static final int MAX_HEADERS = 64;

  static final int MAX_VOTES = 16;

  /** Further votes are demanded once these are late, so that their lifetimes overlap. */
  static final int MAX_NEW_VOTES = 4;

  private static final long REPEAT_INTERVAL_MS = 1_000;

  /**
   * A late member may be short of processor time. Its further demands leave at multiples of this,
   * so that those of all shards share a frame.
   */
  private static final long LATE_DEMAND_INTERVAL_MS = 500;

  private record HeaderItem(ProbeClock.Instant start, Set<Integer> requesterHosts) {}

  private record VoteItem(ProbeClock.Instant start, ProbedBatch batch, int requesterHost) {}

  private final ProbeClock clock;
  private final TreeMap<Long, HeaderItem> headers = new TreeMap<>();
  private final Map<ByteString, VoteItem> votes = new LinkedHashMap<>();
  private final Demand.Builder unsent = Demand.newBuilder();
  private ProbeClock.@Nullable Instant reportStart;
  private long reportHeight;
  private long reportedHeightAtDemand;
  private long repeatAtMs;
  private long sendAtMs;
  private boolean invalidAnswerSeen;

  Probe(ProbeClock clock) {
    this.clock = clock;
    repeatAtMs = clock.getNow().timeMs() + REPEAT_INTERVAL_MS;
  }

  boolean canAddHeader(long height, int requesterHost) {
    if (headers.get(height) instanceof HeaderItem item) {
      return !item.requesterHosts().contains(requesterHost);
    }
    return headers.size() < MAX_HEADERS
        || headers.values().stream()
                .filter(item -> item.requesterHosts().contains(requesterHost))
                .count()
            < MAX_HEADERS;
  }

  /** A later reservation continues a late item, whose own would lapse. */
  boolean canAddVote(ProbedBatch batch, int requesterHost) {
    if (votes.get(getDigest(batch)) instanceof VoteItem item) {
      return clock.isRecordLate(item.start())
          && batch.getReservation().getReservation().getFirstRound()
              > item.batch().getReservation().getReservation().getFirstRound();
    }
    List<VoteItem> items =
        votes.values().stream().filter(item -> item.requesterHost() == requesterHost).toList();
    return items.size() < MAX_VOTES
        && items.stream().filter(item -> !clock.isRecordLate(item.start())).count() < MAX_NEW_VOTES;
  }

  boolean canAddReport() {
    return reportStart == null;
  }

  /** Starts the clock of each item of {@code demand} that is new and within the limits. */
  void addItems(Demand demand, int requesterHost, MemberStatus member) {
    sendAtMs = getSendTimeMs();
    ProbeClock.Instant start = new ProbeClock.Instant(sendAtMs, clock.getNow().round());
    for (long height : demand.getHeaderHeightsList()) {
      if (canAddHeader(height, requesterHost)) {
        headers
            .computeIfAbsent(height, _ -> new HeaderItem(start, new TreeSet<>()))
            .requesterHosts()
            .add(requesterHost);
        unsent.addHeaderHeights(height);
      }
    }
    for (ProbedBatch batch : demand.getBatchesList()) {
      if (canAddVote(batch, requesterHost)) {
        votes.compute(
            getDigest(batch),
            (_, item) -> new VoteItem(item == null ? start : item.start(), batch, requesterHost));
        unsent.addBatches(batch);
      }
    }
    if (demand.getReportHeight() != 0 && canAddReport()) {
      reportStart = start;
      reportHeight = demand.getReportHeight();
      reportedHeightAtDemand = member.getReportedHeight();
      unsent.setReportHeight(reportHeight);
    }
  }

  private long getSendTimeMs() {
    long nowMs = clock.getNow().timeMs();
    if (unsent.build().getSerializedSize() > 0) {
      return Math.max(nowMs, sendAtMs);
    }
    return getReplyOverdueMs(/* extensionMs= */ 0) == 0
        ? nowMs
        : Math.ceilDiv(nowMs, LATE_DEMAND_INTERVAL_MS) * LATE_DEMAND_INTERVAL_MS;
  }

  List<ProbedBatch> listBatches() {
    return votes.values().stream().map(VoteItem::batch).toList();
  }

  @Nullable ProbedBatch findBatch(ByteString digest) {
    return votes.get(digest) instanceof VoteItem item ? item.batch() : null;
  }

  void removeVotes(Predicate<ProbedBatch> condition) {
    votes.values().removeIf(item -> condition.test(item.batch()));
  }

  /** Returns the hosts that have asked for the header of {@code height}. */
  Set<Integer> getRequesterHosts(long height) {
    return headers.get(height) instanceof HeaderItem item ? item.requesterHosts() : Set.of();
  }

  void removeHeader(long height) {
    headers.remove(height);
  }

  /** Returns whether the log has a vote or the report that is demanded of {@code member}. */
  boolean hasLoggedItem(ShardStatus status, MemberStatus member) {
    return (reportStart != null && member.getReportedHeight() >= reportHeight)
        || status.getTalliesList().stream()
            .anyMatch(
                tally ->
                    (tally.getVoterMask() & member.getVoterMask()) != 0
                        && votes.containsKey(tally.getBatch().getBatchDigest()));
  }

  /**
   * Removes the votes and the report that the log has, and the headers that the member need not
   * keep.
   */
  void removeObsoleteItems(ShardStatus status, MemberStatus member) {
    removeVotes(
        batch -> !DemandRules.isVoteRequired(batch, status, member, clock.getNow().round()));
    // The member had the header when it was demanded, and must not escape by reporting checkpoints.
    headers
        .headMap(status.getOldestListedHeight())
        .values()
        .removeIf(item -> clock.hasTimedOut(item.start()));
    if (Math.max(member.getReportedHeight(), status.getSettledHeight()) >= reportHeight) {
      reportStart = null;
    }
  }

  /**
   * Returns by how much the oldest vote or header exceeds its allowance, or 0. An ordinary gap
   * extends neither allowance, because two correct hosts store each ordered batch, and the member
   * can fetch it from them.
   */
  long getReplyOverdueMs(long extensionMs) {
    long excessMs = Math.max(0, extensionMs - clock.getGapAllowanceMs());
    long overdueMs = 0;
    for (VoteItem item : votes.values()) {
      overdueMs = Math.max(overdueMs, clock.getRecordOverdueMs(item.start().addTime(excessMs)));
    }
    for (HeaderItem item : headers.values()) {
      overdueMs = Math.max(overdueMs, clock.getMessageOverdueMs(item.start().addTime(excessMs)));
    }
    return overdueMs;
  }

  /**
   * Returns whether the member lacks a vote for one of {@code batchDigests} beyond its allowance.
   * The proposer on {@code localHost} has waited for the stall delay, and so adds only a margin.
   */
  boolean lacksVote(Set<ByteString> batchDigests, int localHost) {
    for (ByteString digest : batchDigests) {
      if (votes.get(digest) instanceof VoteItem item) {
        if (item.requesterHost() == localHost
            ? clock.getAgeMs(item.start()) >= clock.getVoteMarginMs()
            : clock.isRecordLate(item.start())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether a header has been demanded for longer than its margin. */
  boolean lacksHeader() {
    return headers.values().stream()
        .anyMatch(item -> clock.getAgeMs(item.start()) > clock.getHeaderMarginMs());
  }

  /**
   * Returns whether the report is late for a checkpoint that other holders have reported and that
   * is not certified. No backlog or gap excuses that.
   */
  boolean delaysCertification(ShardStatus status) {
    return reportStart != null
        && reportHeight > status.getCertifiedHeight()
        && reportHeight <= status.getWidelyReportedHeight()
        && clock.isRecordLate(reportStart.addTime(clock.getReportAllowanceMs()));
  }

  /**
   * Returns by how much the report exceeds its allowance, or 0. {@code extensionMs} counts twice,
   * because a report also passes the log. A report delays no receipt, so a {@code member} that has
   * reported an earlier checkpoint since the demand gets the time for a backlog.
   */
  long getReportOverdueMs(MemberStatus member, long extensionMs) {
    if (reportStart == null) {
      return 0;
    }
    long allowanceMs =
        member.getReportedHeight() > reportedHeightAtDemand
            ? 2 * clock.getBacklogAllowanceMs()
            : Math.max(2 * extensionMs, clock.getReportAllowanceMs());
    return clock.getRecordOverdueMs(reportStart.addTime(allowanceMs));
  }

  void removeExcusedItems(StopReason reason) {
    if (reason != StopReason.STOP_REASON_UNSPECIFIED) {
      headers.clear();
    }
    if (reason == StopReason.STOP_REASON_EXECUTION_FAILED) {
      votes.clear();
      reportStart = null;
    }
  }

  void recordInvalidAnswer() {
    invalidAnswerSeen = true;
  }

  boolean hasInvalidAnswer() {
    return invalidAnswerSeen;
  }

  boolean isEmpty() {
    return headers.isEmpty() && votes.isEmpty() && reportStart == null;
  }

  /** Returns the new items, and once a second all of them, because a message can be lost. */
  Demand takeDemand() {
    if (clock.getNow().timeMs() < sendAtMs) {
      return Demand.getDefaultInstance();
    }
    if (clock.getNow().timeMs() >= repeatAtMs) {
      repeatAtMs = clock.getNow().timeMs() + REPEAT_INTERVAL_MS;
      unsent
          .clear()
          .addAllHeaderHeights(headers.keySet())
          .addAllBatches(listBatches().stream().limit(MAX_VOTES).toList())
          .setReportHeight(reportStart == null ? 0 : reportHeight);
    }
    Demand demand = unsent.build();
    unsent.clear();
    return demand;
  }

  static ByteString getDigest(ProbedBatch batch) {
    return batch.getReservation().getReservation().getBatchDigest();
  }

  static Vote createTallyKey(ProbedBatch batch) {
    return Batches.createVote(batch.getBatch(), getDigest(batch)).build();
  }
}
