package io.cordon.prescriptions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.api.AdjacentKeys;
import io.cordon.api.StoredRecord;
import io.cordon.prescriptions.PrescriptionRequest.Authorize;
import io.cordon.prescriptions.PrescriptionRequest.Cancel;
import io.cordon.prescriptions.PrescriptionRequest.Rebill;
import io.cordon.prescriptions.PrescriptionRequest.Register;
import io.cordon.prescriptions.PrescriptionRequest.Reverse;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PrescriptionExportTest {
  private static final String ID = "RX-é";
  private final PrescriptionCodec codec = new PrescriptionCodec();
  private InMemoryContext context = new InMemoryContext();

  @Test
  void theImportReproducesEveryEntryOfARandomHistory() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      context = new InMemoryContext();
      executeRequest(
          new Register(
              ID,
              "P",
              "D",
              30,
              1 + random.nextInt(200),
              random.nextInt(3),
              seed % 5 == 0 ? Long.MAX_VALUE : 300));
      for (int step = 0; step < 2 * seed; step++) {
        context.callerId = random.nextInt(3);
        context.logTimeMs += random.nextInt(3);
        String claimId = "C" + random.nextInt(60);
        executeRequest(
            switch (random.nextInt(5)) {
              case 0 -> new Reverse(ID, claimId);
              case 1 ->
                  random.nextInt(20) == 0
                      ? new Cancel(ID)
                      : new Rebill(ID, claimId, "R" + step, 10);
              default -> new Authorize(ID, claimId, 1 + random.nextInt(30));
            });
      }
      long byteCount = 0;
      for (StoredRecord.Entry entry : codec.importRecord(exportRecord()).entries()) {
        assertThat(context.get(entry.key()).orElseThrow())
            .as("seed %d", seed)
            .isEqualTo(entry.value());
        byteCount += entry.key().length + entry.value().length;
      }
      assertThat(byteCount).as("seed %d", seed).isEqualTo(context.countStoredBytes());
    }
  }

  @Test
  void aPrescriptionOfRevisionZeroGetsItsIdWithItsNextWrite() {
    context.service = new PrescriptionService().findRevision(0).orElseThrow();
    executeRequest(new Register(ID, "é".repeat(20), "D", 30, 3, 0, 1_000));
    executeRequest(new Authorize(ID, "C1", 30));
    assertThat(codec.exportRecord(readValue(), context::get)).isEmpty();
    assertThat(codec.describeValue(readValue()))
        .containsEntry("patient_id", "é".repeat(20))
        .doesNotContainKey("prescription_id");

    context.service = new PrescriptionService();
    executeRequest(new Authorize(ID, "C2", 30));
    assertThat(exportRecord())
        .containsEntry("prescription_id", ID)
        .containsEntry("unlisted_claim_count", 1)
        .containsEntry("fills_remaining", 1);
    assertThat(codec.importRecord(exportRecord()).entries())
        .hasSize(2)
        .allSatisfy(
            entry -> assertThat(context.get(entry.key()).orElseThrow()).isEqualTo(entry.value()));
  }

  @Test
  void aPrescriptionKeepsTheClaimKeysOfTheRevisionThatRegisteredIt() {
    for (int revision : new int[] {3, 4}) {
      context = new InMemoryContext();
      context.service = new PrescriptionService().findRevision(revision).orElseThrow();
      executeRequest(new Register(ID, "P", "D", 30, 3, 0, 1_000));
      executeRequest(new Authorize(ID, "C1", 30));
      context.service = new PrescriptionService();
      executeRequest(new Authorize(ID, "C1", 30));
      executeRequest(new Authorize(ID, "C2", 30));

      assertThat(exportRecord()).containsEntry("fills_remaining", 1);
      assertThat(exportRecord().containsKey("adjacent_claims")).isEqualTo(revision == 4);
      assertThat(codec.importRecord(exportRecord()).entries())
          .hasSize(3)
          .allSatisfy(
              entry -> assertThat(context.get(entry.key()).orElseThrow()).isEqualTo(entry.value()))
          .filteredOn(entry -> AdjacentKeys.getParentKey(entry.key()).length < entry.key().length)
          .hasSize(revision == 4 ? 2 : 0);
    }
  }

  @Test
  void anInconsistentOrMistypedRecordIsRefused() {
    executeRequest(new Register(ID, "P", "D", 30, 3, 0, 1_000));
    executeRequest(new Authorize(ID, "C1", 30));
    Map.of(
            "fills_remaining",
            3,
            "claims",
            List.of("C1"),
            "cancelled",
            "true",
            "canceled",
            true,
            "patient_id",
            "",
            "expires_at_ms",
            1.5)
        .forEach(
            (name, value) -> {
              Map<String, Object> record = exportRecord();
              record.put(name, value);
              assertThatThrownBy(() -> codec.importRecord(record))
                  .isInstanceOf(IllegalArgumentException.class)
                  .hasMessageContaining(name);
            });
  }

  private void executeRequest(PrescriptionRequest request) {
    context.service.execute(context, request.encode().payload());
  }

  private byte[] readValue() {
    return context.get(PrescriptionRecord.createKey(ID)).orElseThrow();
  }

  private Map<String, Object> exportRecord() {
    return codec.exportRecord(readValue(), context::get).orElseThrow();
  }
}
