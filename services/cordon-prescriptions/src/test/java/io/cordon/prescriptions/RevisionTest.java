package io.cordon.prescriptions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Evidence re-executes a revision's rules, so any change to them could prove a correct header
 * wrong.
 */
class RevisionTest {
  /** The digest is from the jar of release 0.1.0. */
  @Test
  void revisionZeroHasTheReleasedResultsAndStorageOperations() throws Exception {
    assertThat(computeExecutionDigest(0))
        .isEqualTo("b92270dcc006e3b705c1566ea7e06eb3388dbcf4f21129897a8b6df07ae5bd68");
  }

  @Test
  void revisionOneIsUnchanged() throws Exception {
    assertThat(computeExecutionDigest(1))
        .isEqualTo("2fd329019c363b423bc521339ec24426c5c68ec8bfb9f4475142f421e5fc38aa");
  }

  @Test
  void revisionTwoIsUnchanged() throws Exception {
    assertThat(computeExecutionDigest(2))
        .isEqualTo("35df7ff22296be8c3fcff401c9a6cc9a8f8a0ef5acca9fe39dbb2e595c57a085");
  }

  /** The digest is from the jar of release 0.5.0. */
  @Test
  void revisionThreeIsUnchanged() throws Exception {
    assertThat(computeExecutionDigest(3))
        .isEqualTo("82c785bbd715d77f8b2e1d1312a2a45095e70a73246b25d729f2164666fdb822");
  }

  @Test
  void revisionOneAnswersTheRequestsOfRevisionTwoAsItsReleasesDid() {
    InMemoryContext context = new InMemoryContext();
    Map.of(
            new PrescriptionRequest.Reinstate("RX"),
            Field.OP,
            new PrescriptionRequest.Reverse("RX", "C", OptionalLong.of(3)),
            Field.PAYLOAD,
            new PrescriptionRequest.Reverse("RX", "C", OptionalLong.of(-1)),
            Field.PAYLOAD)
        .forEach(
            (request, field) ->
                assertThat(
                        PrescriptionResult.decode(
                            context
                                .service
                                .findRevision(1)
                                .orElseThrow()
                                .execute(context, request.encode().payload())))
                    .isEqualTo(new PrescriptionResult.InvalidArgument(field)));
  }

  private static String computeExecutionDigest(int revision) throws Exception {
    InMemoryContext context = new InMemoryContext();
    context.service = context.service.findRevision(revision).orElseThrow();
    context.settings.put(PrescriptionService.RETENTION_SETTING, "50");
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    Random random = new Random(1);
    for (int index = 0; index < 50_000; index++) {
      context.callerId = random.nextInt(2);
      context.logTimeMs += random.nextInt(3);
      byte[] payload = drawRequest(random).encode().payload();
      if (random.nextInt(4) == 0) {
        payload[random.nextInt(payload.length)] = (byte) random.nextInt(16);
      }
      digest.update(context.service.execute(context, payload));
    }
    return HexFormat.of().formatHex(digest.digest(context.operations.toString().getBytes(UTF_8)));
  }

  private static PrescriptionRequest drawRequest(Random random) {
    String id = "RX-" + random.nextInt(3);
    String claimId = "C" + random.nextInt(9);
    return switch (random.nextInt(20)) {
      case 0, 1 -> new PrescriptionRequest.Register(id, "P", "D", 3, 4, random.nextInt(9), 200);
      case 2 -> new PrescriptionRequest.Cancel(id);
      case 3, 4 -> new PrescriptionRequest.Get(id);
      case 5, 6, 7 -> new PrescriptionRequest.Reverse(id, claimId);
      case 8, 9, 10 ->
          new PrescriptionRequest.Rebill(id, claimId, "C" + random.nextInt(9), random.nextInt(5));
      default -> new PrescriptionRequest.Authorize(id, claimId, random.nextInt(5));
    };
  }
}
