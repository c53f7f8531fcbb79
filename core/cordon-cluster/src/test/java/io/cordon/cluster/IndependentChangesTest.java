package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.cluster.operator.ConfigReplay;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndependentChangesTest {
  private static final long VALIDITY_MS = 60_000;

  private final LogDriver driver = LogDriver.startGroup(10, 1, 4);
  private final ChangeDriver changes = new ChangeDriver(driver);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void changesWithDifferentSubjectsApplyOnceInAnyOrder(int seed) {
    List<SignedOperatorChange> signed =
        List.of(
            signAction(enrolClient("first", 100)),
            signAction(enrolClient("second", 101)),
            signAction(putClient(getGenesisClient().setRevoked(true))),
            signAction(OperatorAction.newBuilder().setConfirmTimeMs(1)));
    List<SignedOperatorChange> submissions = new ArrayList<>(signed);
    submissions.addAll(signed);
    Collections.shuffle(submissions, new Random(seed));

    submissions.forEach(changes::submitChange);

    assertThat(listOutcomes())
        .allMatch(outcome -> outcome.getError().isEmpty())
        .map(OperatorChangeOutcome::getChange)
        .containsExactlyInAnyOrderElementsOf(signed);
    assertThat(listOutcomes())
        .map(ChangeLedgers::getRecordedSequence)
        .containsExactly(0L, 1L, 2L, 3L);
    int firstId = driver.cluster.getGenesis().getClientsCount();
    assertThat(driver.clusterState.getClients().getConfig().getClientOverridesList())
        .map(Client::getId)
        .containsExactly(1, firstId, firstId + 1);
    assertHistoryGivesCurrentConfig();
  }

  @Test
  void neitherAReplayNorAConcurrentUpdateUndoesARevocation() {
    SignedOperatorChange applied = signAction(putClient(getGenesisClient().setRateLimit(5)));
    changes.submitChange(applied);
    SignedOperatorChange concurrent = signAction(putClient(getGenesisClient().setRateLimit(6)));
    changes.submitChange(signAction(putClient(getGenesisClient().setRevoked(true))));

    assertIgnored(applied, "also names client");
    assertIgnored(concurrent, "also names client");
    assertThat(driver.clusterState.getClients().findActiveClient(1)).isNull();
  }

  @Test
  void aRefusedChangeCannotBeRepeated() {
    SignedOperatorChange refused = signAction(OperatorAction.newBuilder().setRemoveHost("nowhere"));
    changes.submitChange(refused);
    assertIgnored(refused, "also names host nowhere");
  }

  @Test
  void aNameOrKeyIsEnrolledOnce() {
    SignedOperatorChange sameKey = signAction(enrolClient("second", 100));
    changes.submitChange(signAction(enrolClient("first", 100)));
    changes.submitChange(sameKey);
    changes.submitChange(signAction(enrolClient("first", 101)));

    assertThat(listOutcomes())
        .map(OperatorChangeOutcome::getError)
        .containsExactly(
            "",
            "action 1: public_key of client second belongs to client first",
            "action 1: client first already exists");
  }

  @Test
  void aChangeOfOperatorsCancelsEarlierChanges() {
    SignedOperatorChange applied = signAction(enrolClient("first", 100));
    changes.submitChange(applied);
    SignedOperatorChange signedOnce =
        changes.signChange(List.of(0), createChange().addActions(enrolClient("second", 101)));
    SignedOperatorChange lowerThreshold =
        signAction(
            OperatorAction.newBuilder()
                .setSetOperators(
                    driver.cluster.getGenesis().getOperators().toBuilder().setThreshold(1)));
    changes.submitChange(lowerThreshold);

    List.of(applied, signedOnce, lowerThreshold)
        .forEach(change -> assertIgnored(change, "change 1 cancelled"));
  }

  @Test
  void aChangeWithoutExpiryOrActionsOrThatAcceptsARiskNeedsTheNextSequence() {
    OperatorAction.Builder action = enrolClient("second", 101);
    List<SignedOperatorChange> signed =
        List.of(
            signChange(createChange().addActions(action).clearExpiryMs()),
            signChange(createChange()),
            signChange(createChange().addActions(action).setAllowStall(true)),
            signChange(createChange().addActions(action).addAllowLossOfObjects(0)));
    changes.submitChange(signAction(enrolClient("first", 100)));

    signed.forEach(change -> assertIgnored(change, "sequence 0 was used"));
  }

  @Test
  void aChangeExpires() {
    SignedOperatorChange change = signAction(enrolClient("first", 100));
    driver.runFor(VALIDITY_MS + 1_000);
    assertIgnored(change, "expired");
  }

  @Test
  void theOverlapOfARotationStartsWhenItIsApplied() {
    Client.Builder client = getGenesisClient();
    ByteString oldKey = client.getPublicKey();
    OperatorAction.Builder action = OperatorAction.newBuilder();
    action
        .getRotateClientKeyBuilder()
        .setOverlapSeconds(5)
        .setClient(client.setPreviousPublicKey(oldKey).setPublicKey(derivePublicKey(100)));
    SignedOperatorChange change = signAction(action);
    driver.runFor(10_000);
    changes.submitChange(change);

    long expiryMs =
        5_000
            + driver.records.stream()
                .filter(ManagementRecord::hasOperatorChange)
                .findFirst()
                .orElseThrow()
                .getLogTimeMs();
    Client rotated = driver.clusterState.getClients().findActiveClient(1);
    assertThat(ClientDirectory.listValidKeys(rotated, expiryMs))
        .containsExactly(derivePublicKey(100), oldKey);
    assertThat(ClientDirectory.listValidKeys(rotated, expiryMs + 1))
        .containsExactly(derivePublicKey(100));
    assertHistoryGivesCurrentConfig();
  }

  private void assertIgnored(SignedOperatorChange change, String expectedReason) {
    List<OperatorChangeOutcome> outcomes = listOutcomes();
    assertThatThrownBy(() -> driver.machine.verifyOperatorChange(change))
        .hasMessageContaining(expectedReason);
    changes.submitChange(change);
    assertThat(listOutcomes()).isEqualTo(outcomes);
  }

  private void assertHistoryGivesCurrentConfig() {
    ConfigReplay replay = new ConfigReplay(driver.cluster.getIdentity());
    driver.records.forEach(replay::applyRecord);
    assertThat(replay.buildConfig()).isEqualTo(driver.clusterState.getClients().getConfig());
  }

  private List<OperatorChangeOutcome> listOutcomes() {
    return driver.records.stream()
        .filter(ManagementRecord::hasOperatorChange)
        .map(ManagementRecord::getOperatorChange)
        .toList();
  }

  private OperatorChange.Builder createChange() {
    return OperatorChange.newBuilder()
        .setExpiryMs(driver.clusterState.getLogTimeMs() + VALIDITY_MS);
  }

  private SignedOperatorChange signAction(OperatorAction.Builder action) {
    return signChange(createChange().addActions(action));
  }

  private SignedOperatorChange signChange(OperatorChange.Builder change) {
    return changes.signChange(List.of(0, 1), change);
  }

  private Client.Builder getGenesisClient() {
    return driver.cluster.getGenesis().getClients(1).toBuilder();
  }

  private static OperatorAction.Builder putClient(Client.Builder client) {
    return OperatorAction.newBuilder().setPutClient(client);
  }

  private static OperatorAction.Builder enrolClient(String name, int keyIndex) {
    return OperatorAction.newBuilder()
        .setEnrolClient(Client.newBuilder().setName(name).setPublicKey(derivePublicKey(keyIndex)));
  }

  private static ByteString derivePublicKey(int keyIndex) {
    return Ed25519.INSTANCE.derivePublicKey(TestCluster.getClientKey(keyIndex));
  }
}
