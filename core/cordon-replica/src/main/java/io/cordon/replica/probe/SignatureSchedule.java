package io.cordon.replica.probe;

import io.cordon.replica.proto.Reservation;
import io.cordon.replica.proto.SignedReservation;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the ranges of signature indexes in {@link Reservations}, which all shards of a proposing
 * host share: the next free one of this host, and the accepted ones of the others.
 */
public final class SignatureSchedule {
  /** By proposing host and first signature index. The ranges of one host are disjoint. */
  private final Map<Integer, TreeMap<Long, SignedReservation>> reservationsByHost = new HashMap<>();

  private long nextFreeIndex;

  /**
   * Gives {@code reservation} this host's next free indexes, and postpones its first round to
   * theirs. Shards thus take turns while they need more than a round's indexes.
   */
  public Reservation allocateIndexes(Reservation reservation) {
    long firstIndex =
        Math.max(nextFreeIndex, Reservations.getMinSignatureIndex(reservation.getFirstRound()));
    nextFreeIndex = firstIndex + reservation.getSignatureCount();
    return reservation.toBuilder()
        .setFirstSignatureIndex(firstIndex)
        .setFirstRound(Math.max(reservation.getFirstRound(), Reservations.getRound(firstIndex)))
        .build();
  }

  /**
   * Returns an accepted reservation of {@code host} that conflicts with {@code signed}. Otherwise
   * accepts that, and returns null.
   */
  @Nullable SignedReservation acceptOrFindConflict(
      int host, SignedReservation signed, Predicate<Reservation> isCurrent) {
    reservationsByHost.values().removeIf(accepted -> removeExpired(accepted, isCurrent));
    TreeMap<Long, SignedReservation> accepted =
        reservationsByHost.computeIfAbsent(host, _ -> new TreeMap<>());
    Reservation reservation = signed.getReservation();
    Map.Entry<Long, SignedReservation> previous =
        accepted.lowerEntry(reservation.getFirstSignatureIndex() + reservation.getSignatureCount());
    if (previous != null
        && Reservations.areConflicting(reservation, previous.getValue().getReservation())) {
      return previous.getValue();
    }
    accepted.put(reservation.getFirstSignatureIndex(), signed);
    return null;
  }

  /** Returns whether {@code accepted} is empty afterwards. */
  private static boolean removeExpired(
      TreeMap<Long, SignedReservation> accepted, Predicate<Reservation> isCurrent) {
    while (!accepted.isEmpty()
        && !isCurrent.test(accepted.firstEntry().getValue().getReservation())) {
      accepted.pollFirstEntry();
    }
    return accepted.isEmpty();
  }
}
