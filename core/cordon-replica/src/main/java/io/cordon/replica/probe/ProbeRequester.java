package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Group;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Asks the witnesses, in rotation, for what one replica waits for. Every witness is thus a relay in
 * turn, and an accused member cannot tell one that carries requests from one that only checks it.
 */
public final class ProbeRequester {
  /**
   * What a replica waits for.
   *
   * @param batches its own unordered batches by digest, oldest first
   */
  public record Overdue(
      Map<ByteString, Batch> batches,
      Map<Long, List<Long>> heightsByReplica,
      List<Long> unreportedReplicaIds) {}

  private static final long TICK_MS = 50;

  /** Each witness is asked once a second. */
  private static final int TICKS_PER_ROTATION = 20;

  /** A reservation may start this early, and still follows the vote for a stalled batch. */
  private static final int BACKDATED_ROUNDS = 1;

  /** A batch is reserved again after this, in case the requester's own vote was late. */
  private static final int RENEWAL_ROUNDS = 8;

  /** A request takes no further batch above this size. */
  private static final int MAX_REQUEST_BYTES = 8 << 10;

  /** The rate rises over this many ticks, so that a short stall opens few connections. */
  private static final int RAMP_TICKS = 30;

  private static final long MIN_GAP_MS = 700;

  /** A report delays no request, and one request starts a probe that lasts until it arrives. */
  private static final double REPORT_REQUESTS_PER_TICK = 0.5;

  private record Reserved(ProbedBatch batch, long renewalRound) {}

  private final ProbeContext context;
  private final ProbedCopy copy;
  private final LongConsumer requestCounter;

  /** The latest reservation comes first. */
  private final LinkedHashMap<ByteString, Reserved> reservedBatches = new LinkedHashMap<>();

  /**
   * The witnesses that have relayed a header or batch and have not been asked out of turn since.
   */
  private final LinkedHashSet<Integer> deliveringDomains = new LinkedHashSet<>();

  private long nextFreeRound;
  private long lastLocalRound;

  /** The domains that the current rotation has yet to ask, in order. */
  private final List<Integer> unaskedDomains = new ArrayList<>();

  /** Rises with each tick at which something is overdue, and falls with each other one. */
  private int overdueTicks;

  private double requestCredit;

  public ProbeRequester(ProbeContext context, ProbedCopy copy, LongConsumer requestCounter) {
    this.context = context;
    this.copy = copy;
    this.requestCounter = requestCounter;
  }

  /** Records that the witness on {@code host} has relayed a header or batch. */
  public void recordDelivery(int host) {
    if (host != context.host().host()) {
      deliveringDomains.add(context.getRoster().getDomainOf(host));
    } else {
      context.requesterBudget().setLate(copy.getShard(), false);
    }
  }

  /** Returns whether nothing has been overdue for long enough to end the ramp of requests. */
  public boolean isIdle() {
    return overdueTicks == 0;
  }

  /** Call it once a tick. */
  public void askWitnesses(Overdue overdue) {
    boolean hasGap = copy.getMissingMs() >= MIN_GAP_MS;
    boolean stalled = !overdue.batches().isEmpty() || !overdue.heightsByReplica().isEmpty();
    if (!stalled && !hasGap && overdue.unreportedReplicaIds().isEmpty()) {
      reservedBatches.clear();
      overdueTicks = Math.max(0, overdueTicks - 1);
      if (overdueTicks == 0) {
        unaskedDomains.clear();
        requestCredit = 1;
      }
      return;
    }
    boolean urgent =
        stalled
            && !context.isStarved()
            && !awaitsSubstitutes()
            && context.requesterBudget().tryAcquireUrgency(copy.getShard(), context.getNowMs());
    // A saturated host is probably the cause of its own waits, and new connections would keep it
    // saturated.
    if (urgent || (!context.isSaturated() && (hasGap || !awaitsSubstitutes()))) {
      overdueTicks = Math.min(2 * RAMP_TICKS, overdueTicks + 1);
      double fullRate = overdue.unreportedReplicaIds().isEmpty() ? 0 : REPORT_REQUESTS_PER_TICK;
      if (urgent || hasGap || (stalled && isWithinBudget())) {
        fullRate = Math.ceilDiv(context.getRoster().getActiveDomains().size(), TICKS_PER_ROTATION);
      }
      double rate = Math.min(fullRate, 2.0 * overdueTicks / RAMP_TICKS);
      if (!urgent && rate > 0) {
        rate *=
            context
                    .requesterBudget()
                    .acquireRateShare(copy.getShard(), context.getNowMs() / TICK_MS)
                / context.getLoadFactor();
      }
      requestCredit += rate;
    }
    Set<Integer> domains = takeDomains(stalled);
    if (stalled && tryStartBroadcast()) {
      domains.addAll(context.getRoster().getActiveDomains());
    }
    if (!domains.isEmpty()) {
      sendRequests(overdue, domains);
    }
  }

  /** A substitution needs a majority of witnesses, which the rotation reaches only after 1.5 s. */
  private boolean tryStartBroadcast() {
    return !context.isSaturated()
        && !awaitsSubstitutes()
        && context.clusterState().getGroup(copy.getShard()).getCompleteLearnersCount() > 0
        && context.requesterBudget().tryAcquireBroadcast(copy.getShard(), context.getNowMs());
  }

  private boolean isWithinBudget() {
    return context
        .requesterBudget()
        .admitsShard(
            copy.getShard(),
            context.clusterState().getCommitIndex(),
            /* idle= */ context.getLoadFactor() <= 1);
  }

  /** Returns whether the log already treats the group as one without a quorum, and repairs it. */
  private boolean awaitsSubstitutes() {
    Group group = context.clusterState().getGroup(copy.getShard());
    return group.getCandidatesCount() > 0
        && group.getView().getMembersList().stream()
                .filter(member -> !context.clusterState().isInLateDomain(member.getHost()))
                .count()
            < Views.getQuorum(group.getView());
  }

  /** A proposer is its own domain's witness, which relays in every round at no cost to others. */
  private Set<Integer> takeDomains(boolean stalled) {
    Set<Integer> selected = new LinkedHashSet<>();
    if (stalled && lastLocalRound != context.clusterState().getCommitIndex()) {
      lastLocalRound = context.clusterState().getCommitIndex();
      selected.add(context.host().domain());
    }
    List<Integer> domains = context.getRoster().getActiveDomains();
    // Accused members may answer only a few witnesses.
    deliveringDomains.retainAll(domains);
    if (requestCredit >= 1 && !deliveringDomains.isEmpty()) {
      selected.add(deliveringDomains.removeFirst());
    }
    for (; requestCredit >= 1; requestCredit--) {
      unaskedDomains.removeIf(unasked -> !context.getRoster().isActiveDomain(unasked));
      if (unaskedDomains.isEmpty()) {
        unaskedDomains.addAll(domains);
        Collections.rotate(unaskedDomains, -context.host().domain() - 1);
      }
      Integer domain =
          context.requesterBudget().selectDomain(unaskedDomains, context.getNowMs() / TICK_MS);
      unaskedDomains.remove(domain);
      selected.add(domain);
    }
    return selected;
  }

  private void sendRequests(Overdue overdue, Set<Integer> domains) {
    reserveRounds(overdue.batches());
    ProbeRequest.Builder request = ProbeRequest.newBuilder();
    overdue.unreportedReplicaIds().stream()
        .limit(Limits.MAX_REPLICA_COUNT)
        .forEach(request::addUnreportedReplicaIds);
    overdue.heightsByReplica().entrySet().stream()
        .limit(Limits.MAX_REPLICA_COUNT)
        .forEach(
            missing ->
                request
                    .addMissingHeadersBuilder()
                    .setReplicaId(missing.getKey())
                    .addAllHeights(missing.getValue().stream().limit(Probe.MAX_HEADERS).toList()));
    if (copy.getMissingMs() >= MIN_GAP_MS) {
      request.setGap(context.signGap(copy.getReplicaId(), copy.selectMissingHeights()));
    }
    if (reservedBatches.isEmpty() && request.build().getSerializedSize() == 0) {
      return;
    }
    request.setShard(copy.getShard()).addAllBatches(listLatestBatches());
    Set<Integer> silentDomains =
        context.requesterBudget().getSilentDomains(copy.getShard(), context.getNowMs());
    boolean needsOutsideWitnesses =
        WitnessSelection.preventsMajority(context.clusterState(), silentDomains.size());
    for (int domain : domains) {
      int host =
          needsOutsideWitnesses && silentDomains.contains(domain)
              ? WitnessSelection.selectOutsideWitness(
                  context.clusterState(), domain, copy.getShard())
              : WitnessSelection.selectWitness(context.clusterState(), domain, copy.getShard());
      requestCounter.accept(1);
      context.sendMessage(host, ProbeMessage.newBuilder().addRequests(request));
    }
  }

  /** Batches without a reservation come first, and then those whose reservation is old. */
  private void reserveRounds(Map<ByteString, Batch> batches) {
    long round = context.clusterState().getCommitIndex();
    reservedBatches.keySet().retainAll(batches.keySet());
    nextFreeRound = Math.max(nextFreeRound, round - BACKDATED_ROUNDS);
    batches.forEach(
        (digest, batch) -> {
          if (!reservedBatches.containsKey(digest)) {
            reserveBatch(digest, batch, round);
          }
        });
    batches.forEach(
        (digest, batch) -> {
          if (reservedBatches.get(digest) instanceof Reserved reserved
              && round > reserved.renewalRound()) {
            reserveBatch(digest, batch, round);
          }
        });
  }

  private void reserveBatch(ByteString digest, Batch batch, long round) {
    if (nextFreeRound <= round) {
      Reservation reservation =
          context
              .signatureSchedule()
              .allocateIndexes(Reservations.createReservation(batch, digest, nextFreeRound));
      nextFreeRound = reservation.getFirstRound() + reservation.getRoundCount();
      ProbedBatch probed =
          ProbedBatch.newBuilder()
              .setBatch(batch)
              .setReservation(context.signReservation(reservation))
              .build();
      reservedBatches.putFirst(
          digest,
          new Reserved(probed, Math.max(round, reservation.getFirstRound()) + RENEWAL_ROUNDS));
    }
  }

  private List<ProbedBatch> listLatestBatches() {
    List<ProbedBatch> batches = new ArrayList<>();
    int byteCount = 0;
    for (Reserved reserved : reservedBatches.values()) {
      if (batches.size() == Probe.MAX_NEW_VOTES || byteCount >= MAX_REQUEST_BYTES) {
        break;
      }
      batches.add(reserved.batch());
      byteCount += reserved.batch().getSerializedSize();
    }
    return batches;
  }
}
