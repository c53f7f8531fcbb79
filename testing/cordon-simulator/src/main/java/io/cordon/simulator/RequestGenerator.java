package io.cordon.simulator;

import io.cordon.prescriptions.ClaimOptions;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.Quantity;
import io.cordon.simulator.faults.RandomChoices;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws prescription requests. A few recent prescriptions and claims get most of them. */
final class RequestGenerator {
  static final long VALID_FOR_MS = 86_400_000;
  private static final int CLAIM_COUNT = 6;

  private final RandomGenerator random;
  private int prescriptionCount;
  private int requestCount;

  RequestGenerator(RandomGenerator random) {
    this.random = random;
  }

  /** Every fourth request gets options, which take no random numbers. */
  PrescriptionRequest drawRequest() {
    PrescriptionRequest request = drawPlainRequest();
    return ++requestCount % 4 == 0 ? addOptions(request, requestCount / 4) : request;
  }

  private static PrescriptionRequest addOptions(PrescriptionRequest request, int variant) {
    String id = request.prescriptionId();
    return switch (request) {
      case PrescriptionRequest.Register terms ->
          new PrescriptionRequest.Register(
              id,
              terms.patientId(),
              terms.drugCode(),
              new Quantity(30_500),
              terms.fills(),
              terms.minRefillIntervalMs(),
              terms.validForMs(),
              OptionalLong.empty(),
              /* allowsOverride= */ true);
      case PrescriptionRequest.Authorize claim ->
          new PrescriptionRequest.Authorize(
              id,
              claim.claimId(),
              new Quantity(claim.exactQuantity().thousandths() / 4),
              variant % 2 == 0
                  ? ClaimOptions.NONE.withPartialClaimId("C-" + variant / 2 % CLAIM_COUNT)
                  : ClaimOptions.NONE.withDaysSupply(30).withOverrideReason("vacation"));
      case PrescriptionRequest.Cancel _ -> new PrescriptionRequest.Transfer(id, variant % 2);
      default -> request;
    };
  }

  private PrescriptionRequest drawPlainRequest() {
    if (prescriptionCount == 0 || random.nextInt(6) == 0) {
      return new PrescriptionRequest.Register(
          formatId(prescriptionCount++),
          "patient",
          "drug",
          30,
          random.nextInt(1, 5),
          random.nextBoolean() ? 0 : 1_000,
          VALID_FOR_MS);
    }
    long age = RandomChoices.drawLogUniform(random, 1, prescriptionCount + 1);
    String id = formatId(Math.max(0, prescriptionCount - age));
    return switch (random.nextInt(20)) {
      case 0 -> new PrescriptionRequest.Cancel(id);
      case 1, 2 -> new PrescriptionRequest.Rebill(id, drawClaimId(), drawClaimId(), 30);
      case 3, 4, 5 -> new PrescriptionRequest.Reverse(id, drawClaimId());
      case 6, 7, 8, 9, 10 -> new PrescriptionRequest.Get(id);
      default -> new PrescriptionRequest.Authorize(id, drawClaimId(), random.nextInt(1, 33));
    };
  }

  /** Returns a read that is routed to {@code object}. */
  static PrescriptionRequest createProbe(int object, int objectCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> new PrescriptionRequest.Get(formatId(index)))
        .filter(request -> request.encode().getObjectIndex(objectCount) == object)
        .findFirst()
        .orElseThrow();
  }

  private String drawClaimId() {
    return "C-" + random.nextInt(CLAIM_COUNT);
  }

  private static String formatId(long index) {
    return "RX-" + index;
  }
}
