package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;

/** The rules for the ranges of rounds that a proposer reserves for its probed batches. */
public final class Reservations {
  /**
   * A witness demands a vote for this many rounds from the reservation's first. At 32 rounds a
   * second, one request then still suffices for a complaint.
   */
  static final int LIFETIME_ROUNDS = 128;

  /** The vote quota has room for one probed batch of each proposer in this many rounds. */
  private static final int MIN_ROUNDS = 2;

  private static final int REQUESTS_PER_ROUND = 64;
  private static final int KIB_PER_ROUND = 16;

  private Reservations() {}

  /**
   * Returns the reservation of {@code batch} from {@code firstRound}, as long as its cost requires.
   */
  public static Reservation createReservation(Batch batch, ByteString digest, long firstRound) {
    int roundCount =
        Math.max(
            Math.ceilDiv(batch.getRequestsCount(), REQUESTS_PER_ROUND),
            Math.ceilDiv(Batches.getSizeKib(batch), KIB_PER_ROUND));
    return Reservation.newBuilder()
        .setReplicaId(batch.getProposerReplicaId())
        .setBatchDigest(digest)
        .setFirstRound(firstRound)
        .setRoundCount(Math.max(MIN_ROUNDS, roundCount))
        .build();
  }

  /** Checks all that a member needs before it authenticates the requests of {@code probed}. */
  static boolean isValidBatch(ProbeContext context, int object, ProbedBatch probed) {
    Batch batch = probed.getBatch();
    Reservation reservation = probed.getReservation().getReservation();
    return batch.getObject() == object
        && batch.getRequestsCount() > 0
        && Batches.isWithinLimits(batch)
        && reservation.equals(
            createReservation(batch, MessageDigests.hashBatch(batch), reservation.getFirstRound()))
        && context.isValidReservation(object, probed.getReservation());
  }

  static boolean areConflicting(Reservation first, Reservation second) {
    return first.getReplicaId() == second.getReplicaId()
        && first.getFirstRound() < second.getFirstRound() + second.getRoundCount()
        && second.getFirstRound() < first.getFirstRound() + first.getRoundCount()
        && !first.equals(second);
  }
}
