package io.cordon.cluster;

import static io.cordon.cluster.DelegateDriver.REGISTRAR;
import static io.cordon.cluster.DelegateDriver.RESPONDER;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.operator.ConfigReplay;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegistrarTest {
  private final LogDriver driver = LogDriver.startGroup(4, 1, 4);
  private final DelegateDriver delegates = DelegateDriver.addDelegates(driver);
  private final Client pharmacy =
      Client.newBuilder()
          .setName("harbor-street")
          .addRoles(Role.ROLE_DISPENSE)
          .setPublicKey(driver.cluster.getScheme().derivePublicKey(TestCluster.getClientKey(100)))
          .build();
  private final Client enrolled =
      pharmacy.toBuilder().setId(driver.cluster.getGenesis().getClientsCount()).build();
  private final Client revoked = enrolled.toBuilder().setRevoked(true).build();

  @Test
  void enrolsAndRevokesAPharmacyAsTheHistoryShows() {
    assertThat(delegates.applyChange(REGISTRAR, createEnrolment(pharmacy))).isEmpty();
    assertThat(getConfig().getClientOverridesList()).containsExactly(enrolled);
    assertThat(delegates.applyChange(REGISTRAR, createUpdate(revoked))).isEmpty();
    assertThat(getConfig().getClientOverridesList()).containsExactly(revoked);

    ConfigReplay replay = new ConfigReplay(driver.cluster.getIdentity());
    driver.records.forEach(replay::applyRecord);
    assertThat(replay.buildConfig()).isEqualTo(getConfig());
    assertThat(driver.clusterState.getGlobalState().getOperatorSequence()).isEqualTo(1);
    assertThat(ChangeLedgers.countConfigChanges(driver.clusterState.getGlobalState())).isEqualTo(3);
  }

  @Test
  void canDoNothingElse() {
    delegates.applyChange(REGISTRAR, createEnrolment(pharmacy));
    ExecutionConfig config = getConfig();
    Client other =
        pharmacy.toBuilder()
            .setName("other")
            .setPublicKey(driver.cluster.getDelegatePublicKey(9))
            .build();
    for (OperatorChange.Builder change :
        List.of(
            createEnrolment(other.toBuilder().addRoles(Role.ROLE_AUDIT).build()),
            createEnrolment(other.toBuilder().setRateLimit(1_000_000).build()),
            createEnrolment(other.toBuilder().setName("Harbor-Street").build()),
            createEnrolment(other).setPreviousRetentionMs(0),
            createUpdate(enrolled.toBuilder().setPublicKey(other.getPublicKey()).build()),
            createUpdate(
                driver.cluster.getGenesis().getClients(0).toBuilder().setRevoked(true).build()),
            createUpdate(revoked.toBuilder().setId(1_000).build()),
            delegates.createResponderChange())) {
      assertThat(delegates.applyChange(REGISTRAR, change)).isNotEmpty();
    }
    assertThat(delegates.applyChange(RESPONDER, createEnrolment(other))).isNotEmpty();
    assertThat(getConfig()).isEqualTo(config);
  }

  @Test
  void cannotRevokeAClientWithARoleOfTheService() {
    Client supervisor = enrolled.toBuilder().addServiceRoles("supervisor").build();
    ChangeDriver operators = new ChangeDriver(driver);
    operators.submitChange(operators.signChange(List.of(0, 1), createUpdate(supervisor)));

    assertThat(
            delegates.applyChange(
                REGISTRAR, createUpdate(supervisor.toBuilder().setRevoked(true).build())))
        .contains("only if its one role is dispense");
    assertThat(getConfig().getClientOverridesList()).containsExactly(supervisor);
  }

  @Test
  void aChangeThatOperatorsPreparedEarlierDoesNotUndoARevocation() {
    delegates.applyChange(REGISTRAR, createEnrolment(pharmacy));
    ChangeDriver operators = new ChangeDriver(driver);
    SignedOperatorChange update =
        operators.signChange(
            List.of(0, 1), createUpdate(enrolled.toBuilder().setRateLimit(5).build()));
    delegates.applyChange(REGISTRAR, createUpdate(revoked));
    operators.submitChange(update);

    assertThat(delegates.listOutcomes(update).getFirst().getError()).contains("is revoked");
    assertThat(getConfig().getClientOverridesList()).containsExactly(revoked);
  }

  @Test
  @ExpectedFailure(
      reason = "Revoked clients count toward the registrars' limit for ever",
      messagePattern = "enrolment after the revocations.*only operators can enrol more")
  void aThiefsRevokedClientsDoNotBlockLaterEnrolments() {
    int changeSize = 512;
    for (int firstIndex = 0; firstIndex < 32_768; firstIndex += changeSize) {
      OperatorChange.Builder enrolments = OperatorChange.newBuilder();
      OperatorChange.Builder revocations = OperatorChange.newBuilder();
      for (int index = firstIndex; index < firstIndex + changeSize; index++) {
        Client.Builder client =
            pharmacy.toBuilder()
                .setName("thief-" + index)
                .setPublicKey(driver.cluster.getDelegatePublicKey(100 + index));
        enrolments.addActionsBuilder().setEnrolClient(client.build());
        revocations
            .addActionsBuilder()
            .setPutClient(client.setId(enrolled.getId() + index).setRevoked(true));
      }
      assertThat(delegates.applyChange(REGISTRAR, enrolments)).isEmpty();
      assertThat(new ChangeDriver(driver).applyChange(revocations)).isEmpty();
      driver.runFor(3_000);
    }

    assertThat(delegates.applyChange(REGISTRAR, createEnrolment(pharmacy)))
        .as("enrolment after the revocations")
        .isEmpty();
  }

  private ExecutionConfig getConfig() {
    return driver.clusterState.getClients().getConfig();
  }

  private static OperatorChange.Builder createEnrolment(Client client) {
    return OperatorChange.newBuilder()
        .addActions(OperatorAction.newBuilder().setEnrolClient(client));
  }

  private static OperatorChange.Builder createUpdate(Client client) {
    return OperatorChange.newBuilder().addActions(OperatorAction.newBuilder().setPutClient(client));
  }
}
