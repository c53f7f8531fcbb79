package io.cordon.prescriptions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.EncodedRequest;
import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PrescriptionCodecTest {
  private final ServiceCodec codec = ServiceCodec.loadCodec("prescriptions");
  private final Service service = new PrescriptionService();
  private final InMemoryContext context = new InMemoryContext();

  @Test
  void returnsTheRegisteredFieldsAsJson() {
    Map<String, @Nullable Object> request = createRegistration();
    request.put("op", "Register");
    request.put("fills", 3.0);
    assertThat(executeJson(request)).isEqualTo(Map.of("status", "REGISTERED"));
    assertThat(executeJson(Map.of("op", "get", "prescription_id", "RX-1")))
        .containsEntry("status", "FOUND")
        .containsEntry("patient_id", "P-é")
        .containsEntry("fills_remaining", 3)
        .containsEntry("cancelled", false);
  }

  @Test
  void namesEachMissingOrMistypedField() {
    for (String field : createRegistration().keySet()) {
      double fraction = field.equals("quantity_per_fill") ? 1.0005 : 1.5;
      for (Object value :
          Arrays.asList(null, true, List.of(), "", -1, fraction, Double.NaN, 1e30)) {
        assertInvalid(field, value);
      }
    }
    assertInvalid("fills", "3");
    assertInvalid("patient_id", 3);
    assertInvalid("op", "refill");
  }

  @Test
  void namesAFieldThatTheOperationLacks() {
    assertInvalid("cancelled", true);
    assertInvalid("claim_id", "C");
    assertThat(executeJson(Map.of("op", "get", "prescription_id", "RX-1", "x".repeat(65), 1)))
        .containsEntry("field", "payload");
    assertThat(context.writeCount).isZero();
  }

  @Test
  void decodesTheFieldsThatAPayloadHolds() {
    assertThat(
            codec.decodeRequest(
                codec.encodeRequest(Map.of("op", "History", "prescription_id", "RX-1")).payload()))
        .contains(Map.of("op", "history", "prescription_id", "RX-1", "page", 0L));
    assertThat(codec.decodeRequest(codec.encodeRequest(Map.of("op", "get")).payload())).isEmpty();
  }

  @Test
  void enforcesLimitsAtTheirBoundaries() {
    assertInvalid("patient_id", "x".repeat(65));
    assertInvalid("patient_id", "é".repeat(32) + "x");
    assertInvalid("patient_id", "\ud800");
    assertInvalid("fills", 0);
    assertInvalid("fills", Integer.MAX_VALUE + 1L);
    assertInvalid("valid_for_ms", 0);
    assertInvalid("valid_for_ms", BigInteger.ONE.shiftLeft(63));
    Map<String, @Nullable Object> request = createRegistration();
    request.put("patient_id", "é".repeat(32));
    request.put("fills", Integer.MAX_VALUE);
    request.put("valid_for_ms", 1);
    assertThat(executeJson(request)).containsEntry("status", "REGISTERED");
  }

  @Test
  void rejectsEveryTruncationAndExtensionOfAPayload() {
    byte[] payload = codec.encodeRequest(createRegistration()).payload();
    for (int length = 0; length <= payload.length + 1; length++) {
      if (length != payload.length) {
        assertThat(codec.decodeResult(service.execute(context, Arrays.copyOf(payload, length))))
            .containsEntry("status", "INVALID_ARGUMENT");
      }
    }
    assertThat(context.writeCount).isZero();
  }

  @Test
  void answersEveryPayloadWithOneByteChanged() {
    byte[] payload = codec.encodeRequest(createRegistration()).payload();
    for (int index = 0; index < payload.length; index++) {
      for (int value = 0; value < 256; value++) {
        byte[] changed = payload.clone();
        changed[index] = (byte) value;
        assertThat(codec.decodeResult(service.execute(context, changed))).containsKey("status");
      }
    }
  }

  @Test
  void keepsTheWireFormatOfVersionOne() {
    EncodedRequest request = new PrescriptionRequest.Authorize("RX", "C", 300).encode();
    assertThat(HexFormat.of().formatHex(request.payload())).isEqualTo("0101010252580143ac02");
    assertThat(request.routingKey()).isEqualTo("RX".getBytes(UTF_8));
  }

  private void assertInvalid(String field, @Nullable Object value) {
    Map<String, @Nullable Object> request = createRegistration();
    request.put(field, value);
    assertThat(executeJson(request))
        .isEqualTo(Map.of("status", "INVALID_ARGUMENT", "field", field));
  }

  private static Map<String, @Nullable Object> createRegistration() {
    return new HashMap<>(
        Map.of(
            "op",
            "register",
            "prescription_id",
            "RX-1",
            "patient_id",
            "P-é",
            "drug_code",
            "D-1",
            "quantity_per_fill",
            30,
            "fills",
            3,
            "min_refill_interval_ms",
            0,
            "valid_for_ms",
            1000));
  }

  private Map<String, Object> executeJson(Map<String, ?> request) {
    return codec.decodeResult(service.execute(context, codec.encodeRequest(request).payload()));
  }
}
