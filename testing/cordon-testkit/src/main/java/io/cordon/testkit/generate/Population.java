package io.cordon.testkit.generate;

import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.testkit.files.InputException;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalInt;
import java.util.SplittableRandom;

/**
 * The prescriptions that a trace draws from. Each is a function of the seed and its popularity
 * rank, so the preload, the traces and the checker agree without exchanging records.
 *
 * @param preloaded whether the prescriptions are in the initial state; otherwise a trace registers
 *     those that it uses
 */
public record Population(int prescriptionCount, int pharmacyCount, long seed, boolean preloaded) {
  /** The log time at which the preloaded prescriptions count as registered. */
  public static final long PRELOAD_TIME_MS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  /** Reversed claims of each preloaded prescription, which bring it to about 300 bytes. */
  public static final int PRELOAD_CLAIM_COUNT = 3;

  /** The most popular prescriptions are standing orders, so that hot keys take real writes. */
  static final int STANDING_ORDER_COUNT = 100;

  private static final int[] QUANTITIES = {10, 14, 28, 30, 30, 30, 60, 90};

  /** Two seconds represents a refill interval that ends during the run. */
  private static final long[] REFILL_INTERVALS_MS = {0, 0, 2_000, Duration.ofDays(23).toMillis()};

  /** A prescription and the pharmacy that registers it. */
  public record Registration(int pharmacy, PrescriptionRequest.Register request) {}

  public Population {
    InputException.requireAtLeast("--pharmacies", pharmacyCount, 1);
    InputException.requireAtLeast("--prescriptions", prescriptionCount, 1);
  }

  /** Ids include the seed, so populations with different seeds can share a cluster. */
  public String getId(int rank) {
    return (preloaded ? "RX-P" : "RX-") + seed + "-" + rank;
  }

  /** Returns the rank of the prescription with this id, if it is in the population. */
  public OptionalInt findRank(String id) {
    try {
      int rank = Integer.parseInt(id.substring(id.lastIndexOf('-') + 1));
      return rank < prescriptionCount && getId(rank).equals(id)
          ? OptionalInt.of(rank)
          : OptionalInt.empty();
    } catch (NumberFormatException _) {
      return OptionalInt.empty();
    }
  }

  public Registration getRegistration(int rank) {
    SplittableRandom random = new SplittableRandom(seed * 1_000_003 + rank);
    int pharmacy = random.nextInt(pharmacyCount);
    int quantity = QUANTITIES[random.nextInt(QUANTITIES.length)];
    boolean isStandingOrder = rank < STANDING_ORDER_COUNT;
    long validForMs = Duration.ofDays(preloaded ? 36_500 : 365).toMillis();
    return new Registration(
        pharmacy,
        new PrescriptionRequest.Register(
            getId(rank),
            "PT-" + (100_000_000 + rank / 3),
            "NDC-" + (10_000 + rank % 2_000),
            quantity,
            isStandingOrder ? 1_000_000 : random.nextInt(1, 13),
            isStandingOrder ? 0 : REFILL_INTERVALS_MS[random.nextInt(REFILL_INTERVALS_MS.length)],
            !preloaded && !isStandingOrder && rank % 50 == 0 ? 20_000 : validForMs));
  }
}
