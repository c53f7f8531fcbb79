package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MemberStatus;
import io.cordon.protocol.proto.ObjectStatus;
import io.cordon.protocol.proto.OrderedHeight;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.Gap;
import io.cordon.replica.proto.SignedGap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the batches that one replica lacks from their voters, one voter at a time, and forwards
 * them. The replica is excused until it has had time to execute them, and afterwards cannot name
 * those heights again.
 */
final class Handover {
  static final int MAX_DEMAND_KIB = 256;

  /** A voter that has not answered by then stays late, and the next one is asked too. */
  private static final long NEXT_VOTER_DELAY_MS = 200;

  /** Allows about 250 microseconds for each prescription request. */
  private static final long REPLAY_MS_PER_KIB = 1;

  private record Fetch(ProbeClock.Instant start, List<ByteString> digests) {}

  private final ProbeClock clock;
  private final SignedGap gap;
  private final Map<ByteString, OrderedHeight> missingBatches = new LinkedHashMap<>();
  private final Map<Long, Fetch> fetchesByVoter = new TreeMap<>();

  /** The members when the range was resolved, because their voter bits can be reused. */
  private final ArrayDeque<MemberStatus> voters = new ArrayDeque<>();

  private long lastHeight;
  private long replayMs;
  private boolean resolved;
  private boolean unobtainable;
  private @Nullable Fetch lastFetch;
  private ProbeClock.@Nullable Instant replayEnd;

  /** The witness has already handed over the heights up to {@code suppliedHeight}. */
  Handover(ProbeClock clock, SignedGap gap, long suppliedHeight) {
    this.clock = clock;
    this.gap = gap;
    lastHeight = suppliedHeight;
  }

  long getFirstHeight() {
    return gap.getGap().getHeight();
  }

  long getLastHeight() {
    return lastHeight;
  }

  boolean isResolved() {
    return resolved;
  }

  boolean isFetching() {
    return !missingBatches.isEmpty();
  }

  /** Takes the status that answers the query for the range. A voter has no excuse for a batch. */
  void resolveRange(ObjectStatus status) {
    resolved = true;
    long ownMask =
        status.getMembersList().stream()
            .filter(member -> member.getMember().getReplicaId() == gap.getGap().getReplicaId())
            .mapToLong(MemberStatus::getVoterMask)
            .sum();
    List<OrderedHeight> range =
        status.getHeightsList().stream()
            .filter(item -> isInRange(gap.getGap(), item.getHeight()))
            .sorted(Comparator.comparingLong(OrderedHeight::getHeight))
            .toList();
    if (range.isEmpty() || range.getFirst().getHeight() != getFirstHeight()) {
      unobtainable = getFirstHeight() <= status.getHeadHeight();
    } else if (mayLack(ownMask, range.getFirst())) {
      lastHeight = range.getLast().getHeight();
      voters.addAll(status.getMembersList());
      range.stream()
          .filter(item -> mayLack(ownMask, item))
          .forEach(item -> missingBatches.put(item.getBatchDigest(), item));
    }
  }

  /** A replica that lacks a settled height can install that checkpoint, and voters may drop it. */
  void discardSettled(long settledHeight) {
    missingBatches.values().removeIf(item -> item.getHeight() <= settledHeight);
    unobtainable &= getFirstHeight() > settledHeight;
  }

  /** Returns whether the batch with {@code digest} was missing, and must be forwarded. */
  boolean acceptBatch(ByteString digest) {
    if (!(missingBatches.remove(digest) instanceof OrderedHeight item)) {
      return false;
    }
    replayMs += item.getBatchKib() * REPLAY_MS_PER_KIB;
    replayEnd = new ProbeClock.Instant(clock.getNow().timeMs() + replayMs, clock.getNow().round());
    return true;
  }

  boolean isExcusing() {
    return unobtainable || isFetching() || (replayEnd != null && !clock.isMessageLate(replayEnd));
  }

  boolean isVoterLate(long replicaId) {
    return fetchesByVoter.get(replicaId) instanceof Fetch fetch
        && isOpen(fetch)
        && clock.isMessageLate(fetch.start());
  }

  /** Sends the next demand if one is due, and {@code budget} accepts its size in KiB. */
  void demandBatches(IntPredicate budget, BiConsumer<Member, Demand> sender) {
    if (lastFetch != null
        && isOpen(lastFetch)
        && clock.getNow().timeMs() < lastFetch.start().timeMs() + NEXT_VOTER_DELAY_MS) {
      return;
    }
    for (int i = 0; i < voters.size(); i++) {
      MemberStatus voter = voters.removeFirst();
      voters.addLast(voter);
      Demand.Builder demand = Demand.newBuilder().setGap(gap);
      Fetch fetch = new Fetch(clock.getNow(), new ArrayList<>());
      int totalKib = 0;
      for (OrderedHeight item : missingBatches.values()) {
        if ((item.getVoterMask() & voter.getVoterMask()) != 0
            && totalKib + item.getBatchKib() <= MAX_DEMAND_KIB) {
          totalKib += item.getBatchKib();
          demand.addBatchHeights(item.getHeight());
          fetch.digests().add(item.getBatchDigest());
        }
      }
      if (totalKib > 0 && budget.test(totalKib)) {
        lastFetch = fetch;
        fetchesByVoter.merge(
            voter.getMember().getReplicaId(),
            fetch,
            (earlier, later) -> isOpen(earlier) ? earlier : later);
        sender.accept(voter.getMember(), demand.build());
        return;
      }
    }
  }

  static boolean isInRange(Gap gap, long height) {
    return gap.getHeight() > 0
        && height >= gap.getHeight()
        && height - gap.getHeight() < Limits.MAX_HANDOVER_HEIGHTS;
  }

  /** Every replica has the empty batch, whose size is 0. */
  private static boolean mayLack(long voterMask, OrderedHeight item) {
    return item.getBatchKib() > 0 && (item.getVoterMask() & voterMask) == 0;
  }

  private boolean isOpen(Fetch fetch) {
    return fetch.digests().stream().anyMatch(missingBatches::containsKey);
  }
}
