package io.cordon.prescriptions;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.StoredRecord;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Decimal quantities, partial fills, overrides and transfers, through the JSON codec. */
class ClaimOptionsTest {
  private static final long REGISTRANT = 1;

  private final PrescriptionCodec codec = new PrescriptionCodec();
  private InMemoryContext context = new InMemoryContext();

  @Test
  void aQuantityHasUpToThreeDecimalPlaces() {
    registerPrescription("quantity_per_fill=8.5");
    assertThat(sendRequest("get")).containsEntry("quantity_per_fill", new BigDecimal("8.5"));
    assertStatus("authorize claim_id=a quantity=8.501", "QUANTITY_EXCEEDED");
    assertStatus("authorize claim_id=a quantity=0.001 days_supply=30", "APPROVED");
    assertStatus("authorize claim_id=a quantity=0.0010 days_supply=30", "APPROVED");
    assertStatus("authorize claim_id=a quantity=0.002 days_supply=30", "CLAIM_CONFLICT");
    assertStatus("authorize claim_id=a quantity=0.001 days_supply=31", "CLAIM_CONFLICT");
    for (String field :
        List.of(
            "quantity=0.0005",
            "quantity=-0.5",
            "quantity=2147483647.001",
            "quantity=1e999999999",
            "days_supply=0",
            "days_supply=1.5",
            "override_reason=7")) {
      assertThat(sendRequest("authorize claim_id=b quantity=1 " + field))
          .isEqualTo(Map.of("status", "INVALID_ARGUMENT", "field", field.split("=", -1)[0]));
    }
    assertThat(listClaims().getFirst())
        .containsEntry("quantity", new BigDecimal("0.001"))
        .containsEntry("days_supply", 30);
  }

  @Test
  void completionsShareTheFillOfTheirPartialClaim() {
    registerPrescription("fills=1");
    assertStatus("authorize claim_id=a quantity=10", "APPROVED");
    Map<String, Object> approval =
        sendRequest("authorize claim_id=b quantity=7.5 partial_claim_id=a");
    assertThat(approval)
        .isEqualTo(
            Map.of(
                "status",
                "APPROVED",
                "fill_number",
                1,
                "fills_remaining",
                0,
                "quantity_remaining",
                new BigDecimal("12.5")));
    assertStatus("authorize claim_id=c quantity=12.501 partial_claim_id=a", "QUANTITY_EXCEEDED");
    assertStatus("authorize claim_id=c quantity=1 partial_claim_id=b", "NO_PARTIAL_FILL");
    assertThat(sendRequest("authorize claim_id=c quantity=12.5 partial_claim_id=a"))
        .containsEntry("quantity_remaining", 0);
    assertThat(sendRequest("authorize claim_id=b quantity=7.5 partial_claim_id=a"))
        .isEqualTo(approval);

    assertStatus("reverse claim_id=a", "COMPLETION_EXISTS");
    assertThat(sendRequest("rebill claim_id=c new_claim_id=d quantity=12 partial_claim_id=a"))
        .containsEntry("quantity_remaining", new BigDecimal("0.5"));
    assertThat(sendRequest("reverse claim_id=b")).containsEntry("fill_released", false);
    assertThat(sendRequest("reverse claim_id=d")).containsEntry("fill_released", false);
    context.callerId = 2;
    assertStatus("authorize claim_id=e quantity=1 partial_claim_id=a", "NO_PARTIAL_FILL");
    context.callerId = REGISTRANT;
    assertThat(sendRequest("reverse claim_id=a")).containsEntry("fill_released", true);
    assertStatus("authorize claim_id=e quantity=1 partial_claim_id=a", "NO_PARTIAL_FILL");
  }

  @Test
  void anOverrideNeedsThePermissionOfTheRegistration() {
    registerPrescription("");
    assertStatus("authorize claim_id=a quantity=30 override_reason=lost", "APPROVED");
    assertStatus("authorize claim_id=b quantity=30 override_reason=lost", "OVERRIDE_DENIED");
  }

  @Test
  void anIntervalAllowsOneOverrideAndAppliesAgainAfterItsReversal() {
    registerPrescription("allows_override=true");
    long startMs = context.logTimeMs;
    assertStatus("authorize claim_id=a quantity=30", "APPROVED");
    context.logTimeMs += 10;
    assertStatus("authorize claim_id=b quantity=30", "REFILL_TOO_SOON");
    assertStatus("authorize claim_id=b quantity=30 override_reason=vacation", "APPROVED");
    assertStatus("authorize claim_id=c quantity=30 override_reason=lost", "OVERRIDE_DENIED");
    assertThat(sendRequest("authorize claim_id=c quantity=30"))
        .containsEntry("next_fill_at_ms", startMs + 110);
    assertStatus("reverse claim_id=b", "REVERSED");
    assertThat(sendRequest("authorize claim_id=c quantity=30"))
        .containsEntry("next_fill_at_ms", startMs + 100);
    assertStatus("authorize claim_id=c quantity=30 override_reason=lost", "APPROVED");
    context.logTimeMs = startMs + 100;
    assertStatus("authorize claim_id=d quantity=30 override_reason=dose", "APPROVED");
    assertThat(listClaims())
        .extracting(claim -> claim.get("override_reason"))
        .containsExactly(null, "vacation", "lost", "dose");
  }

  @Test
  void onlyTheAssignedPharmacyClaimsAndATransferCanBeUndone() {
    registerPrescription("assigned_pharmacy=0 min_refill_interval_ms=0");
    assertStatus("authorize claim_id=a quantity=30", "WRONG_PHARMACY");
    context.callerId = 3;
    assertStatus("get", "WRONG_PHARMACY");
    assertStatus("transfer to_pharmacy=3", "FORBIDDEN");
    context.callerId = 0;
    assertStatus("authorize claim_id=a quantity=30", "APPROVED");
    assertStatus("unassign", "FORBIDDEN");
    assertThat(sendRequest("transfer to_pharmacy=3"))
        .isEqualTo(Map.of("status", "TRANSFERRED", "from_pharmacy", 0L));
    assertStatus("authorize claim_id=a quantity=30", "APPROVED");
    assertStatus("authorize claim_id=b quantity=30", "WRONG_PHARMACY");
    assertStatus("reverse claim_id=a", "REVERSED");
    context.callerId = 3;
    assertThat(sendRequest("get")).containsEntry("assigned_pharmacy", 3L);
    assertStatus("authorize claim_id=a quantity=30", "APPROVED");
    context.callerId = REGISTRANT;
    assertThat(sendRequest("unassign")).containsEntry("from_pharmacy", 3L);
    assertThat(sendRequest("get")).doesNotContainKey("assigned_pharmacy");
    assertThat(sendRequest("transfer to_pharmacy=0")).isEqualTo(Map.of("status", "TRANSFERRED"));
  }

  @Test
  void anotherPharmacyAddsNoClaimToAnAssignedPrescription() {
    registerPrescription("assigned_pharmacy=0 min_refill_interval_ms=0");
    context.callerId = 0;
    assertStatus("authorize claim_id=a quantity=30", "APPROVED");
    assertStatus("reverse claim_id=b", "REVERSED");
    assertStatus("transfer to_pharmacy=3", "TRANSFERRED");
    assertStatus("reverse claim_id=b", "REVERSED");
    assertStatus("reverse claim_id=c", "WRONG_PHARMACY");
    assertStatus("rebill claim_id=d new_claim_id=a quantity=30", "WRONG_PHARMACY");
    context.callerId = 4;
    assertStatus("reverse claim_id=a", "WRONG_PHARMACY");
    context.callerId = REGISTRANT;
    assertStatus("reverse claim_id=e pharmacy=0", "REVERSED");
    assertThat(listClaims())
        .extracting(claim -> claim.get("claim_id"))
        .containsExactly("a", "b", "e");
  }

  @Test
  void revision3RefusesWhatItLacks() {
    context.service = new PrescriptionService().findRevision(3).orElseThrow();
    registerPrescription("");
    assertThat(sendRequest("authorize claim_id=a quantity=8.5")).containsEntry("field", "payload");
    assertThat(sendRequest("authorize claim_id=a quantity=8 days_supply=1"))
        .containsEntry("field", "payload");
    assertThat(sendRequest("transfer to_pharmacy=2")).containsEntry("field", "op");
  }

  @Test
  void aPayloadWithMisplacedTaggedFieldsIsInvalid() {
    String claim = HexFormat.of().formatHex(encodeRequest("authorize claim_id=a quantity=8"));
    // A fraction of 0 and of 1, a repeated field, another order, and a field of register.
    for (String suffix : List.of("0b00", "0be807", "12011201", "12010b01", "11")) {
      byte[] result = context.service.execute(context, HexFormat.of().parseHex(claim + suffix));
      assertThat(codec.decodeResult(result)).as(suffix).containsEntry("field", "payload");
    }
  }

  @Test
  void theImportReproducesEveryEntry() {
    List<String> requests =
        List.of(
            "authorize claim_id=c%d quantity=%2$d.25",
            "authorize claim_id=c%d quantity=%2$d override_reason=lost days_supply=7",
            "authorize claim_id=c%d quantity=%2$d.5 partial_claim_id=c%3$d",
            "authorize claim_id=c%d quantity=1 partial_claim_id=c%3$d",
            "rebill claim_id=c%d new_claim_id=r%2$d quantity=2 partial_claim_id=c%3$d",
            "reverse claim_id=c%d");
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      context = new InMemoryContext();
      registerPrescription("quantity_per_fill=30.5 allows_override=true assigned_pharmacy=1");
      for (int step = 0; step < seed; step++) {
        context.logTimeMs += random.nextInt(40);
        sendRequest(
            requests
                .get(random.nextInt(requests.size()))
                .formatted(
                    random.nextInt(step + 1), random.nextInt(1, 12), random.nextInt(step + 1)));
      }
      byte[] value = context.get(StorageKeys.createPrescriptionKey("RX")).orElseThrow();
      long byteCount = 0;
      for (StoredRecord.Entry entry :
          codec.importRecord(codec.exportRecord(value, context::get).orElseThrow()).entries()) {
        assertThat(context.get(entry.key())).as("seed %d", seed).contains(entry.value());
        byteCount += entry.key().length + entry.value().length;
      }
      assertThat(byteCount).isEqualTo(context.countStoredBytes());
    }
  }

  private void registerPrescription(String fields) {
    assertStatus(
        "register patient_id=P drug_code=D quantity_per_fill=30 fills=9 min_refill_interval_ms=100 valid_for_ms=100000 "
            + fields,
        "REGISTERED");
  }

  private void assertStatus(String request, String expected) {
    assertThat(sendRequest(request)).as(request).containsEntry("status", expected);
  }

  @SuppressWarnings("unchecked")
  private List<Map<String, Object>> listClaims() {
    return (List<Map<String, Object>>) sendRequest("history").get("claims");
  }

  private Map<String, Object> sendRequest(String request) {
    byte[] payload = encodeRequest(request);
    codec
        .decodeRequest(payload)
        .ifPresent(fields -> assertThat(codec.encodeRequest(fields).payload()).isEqualTo(payload));
    return codec.decodeResult(context.service.execute(context, payload));
  }

  /** {@code request} is an operation, followed by words of the form name=value. */
  private byte[] encodeRequest(String request) {
    List<String> words = List.of(request.strip().split(" ", -1));
    Map<String, Object> fields =
        new HashMap<>(Map.of("op", words.getFirst(), "prescription_id", "RX"));
    for (String word : words.subList(1, words.size())) {
      String[] parts = word.split("=", 2);
      fields.put(
          parts[0],
          parts[1].matches("[-\\d].*")
              ? new BigDecimal(parts[1])
              : parts[1].equals("true") ? Boolean.TRUE : parts[1]);
    }
    return codec.encodeRequest(fields).payload();
  }
}
