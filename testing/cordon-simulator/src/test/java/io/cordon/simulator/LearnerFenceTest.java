package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.simulator.faults.FaultyServices;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code cordon service recover} fences a learner, and the object recovers without a change. */
class LearnerFenceTest {
  private final Simulation simulation =
      FailureCaseTest.createSimulation(
          TestCluster.newBuilder()
              .setDomains(5, 1)
              .setObjects(1, 4)
              .addClientRole(Role.ROLE_BACKUP)
              .setParameters(FailureCaseTest.PARAMETERS)
              .build());

  @Test
  void theLearnerSignsAgainAfterALaterCheckpoint() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          Group group = simulation.getClusterState().getGroup(0);
          Member learner = group.getCandidates(0);
          long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
          simulation.faultyServices.setFault(
              FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, startTimeMs + 5_000);
          simulation.runForMs(500);
          simulation.workload.probeObject(0);
          simulation.runForMs(1_000);
          // A status shows the fence only once it is durable.
          queryReplica(learner);
          assertThat(queryReplica(learner).hasFence()).isTrue();

          simulation.faultyServices.clearFault();
          Views.listHolders(group)
              .forEach(holder -> simulation.cluster.getHost(holder.getHost()).restart());
          simulation.runForMs(10_000);
          long headHeight = simulation.getClusterState().getHead(0).getHeight();
          List<SignedHeader> headers = collectHeaders(learner.getHost());
          simulation.workload.probeObject(0);
          simulation.runForMs(2_000);

          assertThat(simulation.getClusterState().getGroup(0).getCandidatesList())
              .as("a new replica id would have no fence")
              .contains(learner);
          assertThat(headers).anyMatch(signed -> signed.getHeader().getHeight() > headHeight);
        });
  }

  private ReplicaStatus queryReplica(Member replica) {
    return RecoveryQueries.queryHosts(simulation, List.of(replica.getHost()))
        .get(replica.getHost())
        .getReplicas(0);
  }

  /** Returns a list to which each header that {@code host} sends from now on is added. */
  private List<SignedHeader> collectHeaders(int host) {
    List<SignedHeader> headers = new ArrayList<>();
    simulation
        .cluster
        .getNetwork()
        .addFilter(
            (sender, _, channel, message) -> {
              if (sender == host && channel == Channel.REPLICA) {
                headers.addAll(
                    Messages.parseTrusted(ReplicaMessage.parser(), message).getHeadersList());
              }
              return true;
            });
    return headers;
  }
}
