package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Batch;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Asks the witnesses, in rotation, for what one replica waits for. Every witness is thus a relay in
 * turn, and an accused member cannot tell one that carries requests from one that only checks it.
 */
public final class Asker {
  /**
   * What a replica waits for.
   *
   * @param batches its own unordered batches by digest, oldest first
   */
  public record Overdue(
      Map<ByteString, Batch> batches,
      Map<Long, List<Long>> heightsByReplica,
      List<Long> unreportedReplicaIds) {}

  /** At one tick in 50 ms, each witness is asked once a second. */
  private static final int TICKS_PER_ROTATION = 20;

  /** A reservation may start this early, and still follows the vote for a stalled batch. */
  private static final int BACKDATED_ROUNDS = 1;

  /** A batch is reserved again after this, in case the asker's own vote was late. */
  private static final int RENEWAL_ROUNDS = 8;

  /** A request takes no further batch above this size. */
  private static final int MAX_REQUEST_BYTES = 8 << 10;

  /** The rate rises over this many ticks, so that a short stall opens few connections. */
  private static final int RAMP_TICKS = 30;

  private static final long MIN_GAP_MS = 700;

  private record Reserved(ProbedBatch batch, long renewalRound) {}

  private final ProbeContext context;
  private final ProbedCopy copy;
  private final LongConsumer requestCounter;

  /** The batch that was sent least recently comes first. */
  private final LinkedHashMap<ByteString, Reserved> reservedBatches = new LinkedHashMap<>();

  /**
   * The witnesses that have relayed a header or batch and have not been asked out of turn since.
   */
  private final LinkedHashSet<Integer> deliveringDomains = new LinkedHashSet<>();

  private long nextFreeRound;
  private int rotation;

  /** Rises with each tick at which something is overdue, and falls with each other one. */
  private int overdueTicks;

  private double requestCredit;

  public Asker(ProbeContext context, ProbedCopy copy, LongConsumer requestCounter) {
    this.context = context;
    this.copy = copy;
    this.requestCounter = requestCounter;
  }

  /** Records that the witness on {@code host} has relayed a header or batch. */
  public void recordDelivery(int host) {
    deliveringDomains.add(context.getRoster().getDomainOf(host));
  }

  /** Call it once a tick. */
  public void askWitnesses(Overdue overdue) {
    if (overdue.batches().isEmpty()
        && overdue.heightsByReplica().isEmpty()
        && overdue.unreportedReplicaIds().isEmpty()
        && copy.getMissingMs() < MIN_GAP_MS) {
      reservedBatches.clear();
      overdueTicks = Math.max(0, overdueTicks - 1);
      if (overdueTicks == 0) {
        rotation = 0;
        requestCredit = 1;
      }
    } else if (!context.isSaturated()) {
      // A saturated host is probably the cause of its own waits, and probes would keep it
      // saturated.
      overdueTicks = Math.min(2 * RAMP_TICKS, overdueTicks + 1);
      int fullRate =
          Math.ceilDiv(context.getRoster().getActiveDomains().size(), TICKS_PER_ROTATION);
      requestCredit +=
          Math.min(fullRate, 2.0 * overdueTicks / RAMP_TICKS) / context.getLoadFactor();
      if (requestCredit >= 1) {
        sendRequests(overdue);
      }
    }
  }

  private void sendRequests(Overdue overdue) {
    reserveRounds(overdue.batches());
    ProbeRequest.Builder request =
        ProbeRequest.newBuilder().addAllUnreportedReplicaIds(overdue.unreportedReplicaIds());
    overdue
        .heightsByReplica()
        .forEach(
            (replicaId, heights) ->
                request
                    .addMissingHeadersBuilder()
                    .setReplicaId(replicaId)
                    .addAllHeights(
                        heights.subList(0, Math.min(heights.size(), Probe.MAX_HEADERS))));
    if (copy.getMissingMs() >= MIN_GAP_MS) {
      request.setGap(context.signGap(copy.getReplicaId(), copy.selectMissingHeights()));
    }
    if (reservedBatches.isEmpty() && request.build().getSerializedSize() == 0) {
      return;
    }
    request.setObject(copy.getObject());
    List<Integer> domains = context.getRoster().getActiveDomains();
    for (; requestCredit >= 1; requestCredit--) {
      sendRequest(
          domains.get(Math.floorMod(context.host().domain() + rotation++, domains.size())),
          request);
    }
    // Accused members may answer only a few witnesses.
    deliveringDomains.retainAll(domains);
    if (!deliveringDomains.isEmpty()) {
      sendRequest(deliveringDomains.removeFirst(), request);
    }
  }

  private void sendRequest(int domain, ProbeRequest.Builder request) {
    requestCounter.accept(1);
    context.sendMessage(
        WitnessSelection.selectWitness(context.clusterState(), domain, copy.getObject()),
        ProbeMessage.newBuilder().addRequests(request.clone().addAllBatches(takeBatches())));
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
      Reservation reservation = Reservations.createReservation(batch, digest, nextFreeRound);
      nextFreeRound += reservation.getRoundCount();
      ProbedBatch probed =
          ProbedBatch.newBuilder()
              .setBatch(batch)
              .setReservation(context.signReservation(reservation))
              .build();
      reservedBatches.putFirst(digest, new Reserved(probed, round + RENEWAL_ROUNDS));
    }
  }

  private List<ProbedBatch> takeBatches() {
    List<ProbedBatch> batches = new ArrayList<>();
    int byteCount = 0;
    while (batches.size() < Math.min(Probe.MAX_NEW_VOTES, reservedBatches.size())
        && byteCount < MAX_REQUEST_BYTES) {
      Map.Entry<ByteString, Reserved> first = reservedBatches.firstEntry();
      reservedBatches.putLast(first.getKey(), first.getValue());
      batches.add(first.getValue().batch());
      byteCount += batches.getLast().getSerializedSize();
    }
    return batches;
  }
}
