package io.cordon.replica.probe;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;

/**
 * The rules for the ranges that a proposer reserves for its probed batches: rounds of its shard,
 * and signature indexes of its host.
 */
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

  /** A reservation can take the signature indexes that this many earlier rounds left unused. */
  private static final int SIGNATURE_BURST_ROUNDS = 32;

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
        .setFirstSignatureIndex(firstRound * REQUESTS_PER_ROUND)
        .setSignatureCount(batch.getRequestsCount())
        .build();
  }

  static long getMinSignatureIndex(long firstRound) {
    return Math.max(0, firstRound - SIGNATURE_BURST_ROUNDS) * REQUESTS_PER_ROUND;
  }

  static long getRound(long signatureIndex) {
    return signatureIndex / REQUESTS_PER_ROUND;
  }

  /** Checks all that a member needs before it authenticates the requests of {@code probed}. */
  static boolean isValidBatch(ProbeContext context, int shard, ProbedBatch probed) {
    Batch batch = probed.getBatch();
    Reservation reservation = probed.getReservation().getReservation();
    long firstIndex = reservation.getFirstSignatureIndex();
    return batch.getShard() == shard
        && batch.getRequestsCount() > 0
        && Batches.isWithinLimits(batch)
        && firstIndex >= getMinSignatureIndex(reservation.getFirstRound())
        && getRound(firstIndex) <= reservation.getFirstRound()
        && reservation.equals(
            createReservation(batch, MessageDigests.hashBatch(batch), reservation.getFirstRound())
                .toBuilder()
                .setFirstSignatureIndex(firstIndex)
                .build())
        && context.isValidReservation(shard, reservation.getReplicaId(), probed.getReservation());
  }

  /** One host must have signed both. */
  static boolean areConflicting(Reservation first, Reservation second) {
    boolean sharesRounds =
        first.getReplicaId() == second.getReplicaId()
            && areOverlapping(
                first.getFirstRound(),
                first.getRoundCount(),
                second.getFirstRound(),
                second.getRoundCount());
    boolean sharesIndexes =
        areOverlapping(
            first.getFirstSignatureIndex(),
            first.getSignatureCount(),
            second.getFirstSignatureIndex(),
            second.getSignatureCount());
    return (sharesRounds || sharesIndexes) && !first.equals(second);
  }

  private static boolean areOverlapping(long start, int length, long otherStart, int otherLength) {
    return start < otherStart + otherLength && otherStart < start + length;
  }
}
