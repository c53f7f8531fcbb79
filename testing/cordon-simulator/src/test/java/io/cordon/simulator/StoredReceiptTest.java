package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.client.ReceiptRecords;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SetReplicaCount;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Verifies the records of a client offline. There are 10 domains, so f is 3. */
class StoredReceiptTest {
  private static final int REQUEST_COUNT = 60;

  /** It knows the epoch that the upgrade starts, as from the client's {@code epochs.json}. */
  private ClusterIdentity identity;

  @Test
  void aRecordWithOnlyTheSignaturesOfFMembersIsRejected() throws InvalidMessageException {
    for (VerifiableRecord record : collectRecords(3, 3)) {
      assertEndorsementsRequired(record);
    }
  }

  @Test
  void aGenesisOfProtocolVersion2GivesNoRecordWithoutEndorsements() throws InvalidMessageException {
    for (VerifiableRecord record : collectRecords(2, 3)) {
      assertEndorsementsRequired(record);
    }
  }

  @Test
  void recordsKeepTheFormatOfVersion2UntilAGroupShrinksToAQuorumOfF()
      throws InvalidMessageException {
    List<VerifiableRecord> records =
        collectRecords(
            3,
            6,
            OperatorAction.newBuilder()
                .setSetReplicaCount(SetReplicaCount.newBuilder().setReplicaCount(3)));
    for (VerifiableRecord record : records) {
      assertThat(isForgeable(record)).isFalse();
    }
    VerifiableRecord first = records.getFirst();
    assertThat(first.getFormatVersion()).isEqualTo(2);
    assertThat(
            first
                .getReceipt()
                .getCertificate()
                .getStatement()
                .getSummary()
                .getRequiresEndorsements())
        .isFalse();
    assertEndorsementsRequired(records.getLast());
  }

  private boolean isForgeable(VerifiableRecord record) throws InvalidMessageException {
    Roster roster = ReceiptRecords.verifyRecord(identity, record);
    return ReceiptRecords.isForgeable(identity, record.getReceipt().getReceipt(), roster);
  }

  private void assertEndorsementsRequired(VerifiableRecord record) throws InvalidMessageException {
    assertThat(isForgeable(record)).isFalse();
    for (int formatVersion : List.of(1, 2)) {
      VerifiableRecord.Builder stripped = record.toBuilder().setFormatVersion(formatVersion);
      stripped.getReceiptBuilder().getReceiptBuilder().clearEndorsements();
      if (formatVersion == 1) {
        stripped.addAllEpochs(identity.getKnownChain().getChanges());
      }
      assertThatThrownBy(() -> ReceiptRecords.verifyRecord(identity, stripped.build()))
          .hasMessageContaining("too few valid endorsements");
    }
  }

  /** Sends a request every 100 ms, and submits {@code actions} after the tenth. */
  private List<VerifiableRecord> collectRecords(
      int protocolVersion, int groupSize, OperatorAction.Builder... actions)
      throws InvalidMessageException {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setProtocolVersion(protocolVersion)
            .setDomains(10, 1)
            .setObjects(1, groupSize)
            .setParameters(FailureCaseTest.PARAMETERS)
            .build();
    List<Outcome> outcomes = new ArrayList<>();
    FailureCaseTest.runUnderLoad(
        FailureCaseTest.createSimulation(cluster),
        simulation -> {
          SimulatedClient client = new SimulatedClient(simulation.cluster, () -> 0);
          client.getCore().start();
          for (int index = 0; index < REQUEST_COUNT; index++) {
            if (index == 10) {
              List.of(actions)
                  .forEach(action -> simulation.faults.sendOperatorChange(action.build()));
            }
            Request request =
                Request.newBuilder()
                    .setPayload(
                        ByteString.copyFrom(new PrescriptionRequest.Get("RX").encode().payload()))
                    .setRequestId(Digests.encodeLong(Long.MAX_VALUE - index))
                    .setSessionId(client.getCore().getSessionId())
                    .setDeadlineMs(simulation.cluster.getScheduler().getWallTimeMs() + 10_000)
                    .build();
            client.getCore().submitRequest(cluster.signRequest(request), 5_000, outcomes::add);
            simulation.runForMs(100);
          }
          simulation.cluster.runUntil(() -> outcomes.size() == REQUEST_COUNT, 6_000);
        });
    assertThat(outcomes).hasSize(REQUEST_COUNT).hasOnlyElementsOfType(Outcome.Certified.class);
    EpochChain chain = ((Outcome.Certified) outcomes.getLast()).state().getChain();
    identity = cluster.getIdentity().withKnownEpochs(chain.getChanges());
    return outcomes.stream().map(outcome -> ((Outcome.Certified) outcome).toRecord()).toList();
  }
}
