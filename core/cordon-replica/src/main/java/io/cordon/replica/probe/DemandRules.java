package io.cordon.replica.probe;

import io.cordon.protocol.MessageBounds;
import io.cordon.protocol.proto.MemberStatus;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.protocol.proto.Vote;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;
import java.util.ArrayList;
import java.util.List;

/** Reduces an untrusted request to what the log shows that a member must be able to supply. */
final class DemandRules {
  /** Bounds the cost of one demand, which the budget charges. */
  private static final int MAX_NEW_HEADERS = 8;

  private static final int MAX_BATCHES =
      MessageBounds.getMaxCount(Demand.getDescriptor(), Demand.BATCHES_FIELD_NUMBER);
  private static final int MAX_HEADER_HEIGHTS =
      MessageBounds.getMaxCount(Demand.getDescriptor(), Demand.HEADER_HEIGHTS_FIELD_NUMBER);

  private DemandRules() {}

  /**
   * Divides {@code demand}, which has the items of all requesters, into parts within the bounds.
   */
  static List<Demand> splitDemand(Demand demand) {
    List<Demand> parts = new ArrayList<>();
    Demand rest = demand;
    while (rest.getSerializedSize() > 0) {
      List<ProbedBatch> batches = rest.getBatchesList();
      List<Long> heights = rest.getHeaderHeightsList();
      int batchCount = Math.min(batches.size(), MAX_BATCHES);
      int heightCount = Math.min(heights.size(), MAX_HEADER_HEIGHTS);
      parts.add(
          rest.toBuilder()
              .clearBatches()
              .clearHeaderHeights()
              .addAllBatches(batches.subList(0, batchCount))
              .addAllHeaderHeights(heights.subList(0, heightCount))
              .build());
      rest =
          Demand.newBuilder()
              .addAllBatches(batches.subList(batchCount, batches.size()))
              .addAllHeaderHeights(heights.subList(heightCount, heights.size()))
              .build();
    }
    return parts;
  }

  /** Returns the items of {@code request} that {@code probe} can add for {@code member}. */
  static Demand selectItems(
      int requesterHost,
      ProbeRequest request,
      ShardStatus status,
      MemberStatus member,
      Probe probe,
      long round) {
    Demand.Builder demand = Demand.newBuilder();
    long replicaId = member.getMember().getReplicaId();
    for (ProbedBatch batch : request.getBatchesList()) {
      if (probe.canAddVote(batch, requesterHost) && isVoteRequired(batch, status, member, round)) {
        demand.addBatches(batch);
      }
    }
    request.getMissingHeadersList().stream()
        .filter(missing -> missing.getReplicaId() == replicaId)
        .flatMap(missing -> missing.getHeightsList().stream())
        .limit(Probe.MAX_HEADERS)
        .filter(
            height ->
                height > member.getMember().getJoinHeight()
                    && height >= status.getOldestListedHeight()
                    && height <= status.getHeadHeight()
                    && probe.canAddHeader(height, requesterHost))
        .limit(MAX_NEW_HEADERS)
        .forEach(demand::addHeaderHeights);
    if (probe.canAddReport()
        && request.getUnreportedReplicaIdsList().contains(replicaId)
        && Math.max(member.getReportedHeight(), status.getSettledHeight())
            < status.getLastCheckpointHeight()) {
      demand.setReportHeight(status.getLastCheckpointHeight());
    }
    return demand.build();
  }

  /**
   * A member votes once for a reservation, from its first round on. A tally that is older than that
   * round therefore has the vote, whatever the proposer has made the log evict.
   */
  static boolean isVoteRequired(
      ProbedBatch batch, ShardStatus status, MemberStatus member, long round) {
    Reservation reservation = batch.getReservation().getReservation();
    Vote key = Probe.createTallyKey(batch);
    return reservation.getFirstRound() <= round
        && reservation.getFirstRound() > round - Reservations.LIFETIME_ROUNDS
        && status.getTalliesList().stream()
            .anyMatch(
                tally ->
                    tally.getBatch().equals(key)
                        && tally.getFirstCommitIndex() <= reservation.getFirstRound()
                        && (tally.getVoterMask() & member.getVoterMask()) == 0);
  }
}
