package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.execution.ServiceEntries;
import io.cordon.execution.ServiceEntries.HashedEntry;
import io.cordon.manager.StateFile;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateMigrationTest {
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();
  private static final long START_MS = 50 * YEAR_MS;
  private static final Client CALLER =
      Client.newBuilder().addRoles(Role.ROLE_REGISTER).addRoles(Role.ROLE_DISPENSE).build();

  private ObjectState state = ObjectState.EMPTY;
  private ServiceSpec service = createService(0, 1);
  private long logTimeMs = START_MS;

  @BeforeEach
  void storePrescriptionWithClaims() {
    registerPrescription();
    authorizeClaim("APPROVED");
    authorizeClaim("REVERSED");
    executeRequest("reverse", Map.of("claim_id", "REVERSED"));
  }

  @Test
  void aRecordExpiresOnTimeAlthoughTheRetentionWasRaisedAfterItsLastWrite() {
    upgradeState(10);
    service = createService(1, 7);
    assertClaimsUnchanged();
    logTimeMs = START_MS + 8 * YEAR_MS - 1;
    assertClaimsUnchanged();
    logTimeMs++;
    assertThat(executeRequest("get", Map.of())).containsEntry("status", "NOT_FOUND");
  }

  @Test
  void claimsStayWithAPrescriptionThatIsWrittenAfterTheUpgrade() {
    upgradeState(10);
    executeRequest("reverse", Map.of("claim_id", "OTHER"));
    service = createService(1, 0);
    assertClaimsUnchanged();
  }

  @Test
  void theUpgradeRevivesNoDeletedEntry() {
    logTimeMs = START_MS + 2 * YEAR_MS;
    upgradeState(10);
    assertThat(listEntries()).isEmpty();
  }

  @Test
  void expiriesThatAnEarlierUpgradeSetTooLowAreRepaired() {
    state =
        new ServiceEntries(state, logTimeMs, OptionalLong.empty())
            .replaceExpiries(entry -> entry.expiresAtMs() - 10 * YEAR_MS, false);
    service = createService(1, 10);
    executeRequest("reverse", Map.of("claim_id", "OTHER"));
    state = StateMigration.migrateState(state, service, logTimeMs);
    assertThat(listEntries()).extracting(HashedEntry::expiresAtMs).containsOnly(START_MS + YEAR_MS);
    assertThat(StateMigration.migrateState(state, service, logTimeMs).getRoot())
        .isEqualTo(state.getRoot());
  }

  @Test
  void aStateWithDeletedEntriesIsAValidStateFile(@TempDir Path directory) throws IOException {
    logTimeMs = START_MS + 2 * YEAR_MS;
    upgradeState(10);
    Path file = StateFile.getPath(directory, 0);
    StateFile.writeState(file, state);
    state = StateFile.readState(file, state.getRoot());
    registerPrescription();
    assertThat(authorizeClaim("REVERSED")).containsEntry("status", "APPROVED");
  }

  /** The id's bytes are the remaining fields of a prescription that expires much later. */
  @Test
  void aClaimIdThatReadsAsAPrescriptionChangesNoExpiry() {
    upgradeState(1);
    service = createService(PrescriptionService.REVISION, 1);
    for (int index = 1; index <= 51; index++) {
      executeRequest(
          "reverse",
          Map.of(
              "pharmacy", 1, "claim_id", index == 50 ? "\1X22222üüüz\0" + "2222" : "C-" + index));
    }
    assertThat(executeRequest("history", Map.of())).containsEntry("page_count", 2);
    ByteString root = state.getRoot();
    assertThat(StateMigration.migrateState(state, service, logTimeMs).getRoot()).isEqualTo(root);
  }

  @Test
  void theIndexOfAHistoryWithSeveralPagesIsUnchangedAndExportable() {
    upgradeState(1);
    for (int index = 0; index < 120; index++) {
      executeRequest("reverse", Map.of("claim_id", "C-" + index));
    }
    assertThat(executeRequest("history", Map.of())).containsEntry("page_count", 3);
    assertThat(StateMigration.migrateState(state, service, logTimeMs).getRoot())
        .isEqualTo(state.getRoot());
    assertThat(listEntries())
        .filteredOn(entry -> !service.getCodec().describeValue(entry.value()).isEmpty())
        .as("values of revision 0")
        .hasSize(2);
  }

  private void upgradeState(int retentionYears) {
    state = StateMigration.migrateState(state, createService(0, retentionYears), logTimeMs);
    service = createService(1, retentionYears);
  }

  private List<HashedEntry> listEntries() {
    List<HashedEntry> entries = new ArrayList<>();
    new ServiceEntries(state, logTimeMs, service.findRetentionMs()).visitEntries(entries::add);
    return entries;
  }

  private void assertClaimsUnchanged() {
    assertThat(authorizeClaim("APPROVED")).containsEntry("fill_number", 1);
    assertThat(authorizeClaim("REVERSED")).containsEntry("status", "CLAIM_REVERSED");
  }

  private void registerPrescription() {
    assertThat(
            executeRequest(
                "register",
                Map.of(
                    "patient_id",
                    "P",
                    "drug_code",
                    "D",
                    "quantity_per_fill",
                    30,
                    "fills",
                    5,
                    "min_refill_interval_ms",
                    0,
                    "valid_for_ms",
                    YEAR_MS)))
        .containsEntry("status", "REGISTERED");
  }

  private Map<String, Object> authorizeClaim(String claimId) {
    return executeRequest("authorize", Map.of("claim_id", claimId, "quantity", 30));
  }

  private Map<String, Object> executeRequest(String operation, Map<String, Object> fields) {
    Map<String, Object> request = new HashMap<>(fields);
    request.put("op", operation);
    request.put("prescription_id", "RX-1");
    ByteString payload = ByteString.copyFrom(service.getCodec().encodeRequest(request).payload());
    OfflineObject object = new OfflineObject(state);
    Result result =
        object.executeCall(
            service.getService(),
            new OfflineObject.Call(service.version(), CALLER, 0, 1, logTimeMs, payload));
    state = object.commitState();
    return service.getCodec().decodeResult(result.getPayload().toByteArray());
  }

  private static ServiceSpec createService(int revision, int retentionYears) {
    ServiceVersion.Builder version =
        ServiceVersion.newBuilder().setName(PrescriptionService.NAME).setRevision(revision);
    version
        .addSettingsBuilder()
        .setName(PrescriptionService.RETENTION_SETTING)
        .setValue(Long.toString(retentionYears * YEAR_MS));
    return new ServiceSpec(version.build(), null);
  }
}
