package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.SetReplicaCount;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.SplitShard;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.TransferMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits without a fault. */
class SplitUnderLoadTest {
  /** With four copies, endorsers complete the receipts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void aSplitFailsNoRequestAndTransfersNoState(int copyCount) {
    SplitCluster cluster =
        new SplitCluster(
            SplitCluster.createBuilder(10, 4, copyCount)
                .customizeGenesis(
                    genesis ->
                        PreloadedState.preloadFirstObject(genesis, PreloadedState.getRoot())));
    cluster.runSteps(
        () -> {
          List<TransferMessage> transfers = recordTransfers(cluster.simulation);
          List<SimulatedHost> holders = cluster.listHolders(SplitCluster.PARENT);
          cluster.simulation.requestSplit(0);
          cluster.simulation.waitForSplits();
          cluster.simulation.runForMs(6_000);

          assertThat(cluster.listHolders(SplitCluster.CHILD))
              .containsExactlyInAnyOrderElementsOf(holders);
          assertThat(transfers).flatMap(TransferMessage::getChunkRepliesList).isEmpty();
          assertThat(transfers).flatMap(TransferMessage::getChangeRepliesList).isEmpty();
        });
    assertThat(cluster.listFailures(0)).isEmpty();
    assertThat(StagedAttack.listSanctionedHosts(cluster.simulation)).isEmpty();
  }

  @Test
  void oneChangeGivesEachOfEightObjectsAShardAndOneAnotherGroupSize() {
    SplitCluster cluster = new SplitCluster(SplitCluster.createBuilder(7, 4, 0).setObjects(8, 4));
    cluster.runSteps(
        () -> {
          cluster.applyActions(
              Stream.concat(
                      IntStream.of(3, 0, 7, 5, 1, 2)
                          .mapToObj(
                              object ->
                                  OperatorAction.newBuilder()
                                      .setSplitShard(SplitShard.newBuilder().setObject(object))),
                      Stream.of(
                          OperatorAction.newBuilder()
                              .setSetReplicaCount(
                                  SetReplicaCount.newBuilder().setObject(4).setReplicaCount(7))))
                  .toArray(OperatorAction.Builder[]::new));
          cluster.simulation.waitForSplits();
          cluster.simulation.runForMs(6_000);
        });
    assertThat(cluster.getState().getShardCount()).isEqualTo(8);
    assertThat(cluster.listFailures(0)).isEmpty();
    assertThat(StagedAttack.listSanctionedHosts(cluster.simulation)).isEmpty();
  }

  /** The copies that executed the requests are gone, so the results come with the state. */
  @Test
  void aRequestThatIsRepeatedAfterASplitGetsItsFirstResultFromNewCopies() {
    SplitCluster cluster = new SplitCluster(SplitCluster.createBuilder(7, 4, 0));
    Simulation simulation = cluster.simulation;
    cluster.runSteps(
        () -> {
          RequestGenerator generator = new RequestGenerator(simulation.cluster.createRandom());
          List<SignedRequest> requests =
              Stream.generate(generator::drawRequest)
                  .limit(60)
                  .map(
                      operation ->
                          simulation.workload.signRequest(operation, /* lifetimeMs= */ 25_000))
                  .toList();
          List<Result> results = submitRequests(simulation, requests);
          cluster.splitUntil(SplitCluster.Stage.CREATED);
          assertThat(submitRequests(simulation, requests)).isEqualTo(results);
          simulation.waitForSplits();
          for (SimulatedHost host : cluster.listHolders(SplitCluster.CHILD).subList(0, 2)) {
            host.eraseDisk();
            host.restart();
          }
          simulation.waitUntilServing("the loss of two disks", /* outage= */ false);

          assertThat(submitRequests(simulation, requests)).isEqualTo(results);
          assertThat(requests)
              .anyMatch(signed -> signed.getRequest().getObject() == SplitCluster.MOVED_OBJECT);
        });
  }

  private static List<Result> submitRequests(Simulation simulation, List<SignedRequest> requests) {
    Map<SignedRequest, Outcome> outcomes = new HashMap<>();
    requests.forEach(
        request ->
            simulation.workload.submitRequest(request, outcome -> outcomes.put(request, outcome)));
    simulation.cluster.runUntil(() -> outcomes.size() == requests.size(), 6_000);
    assertThat(outcomes.values())
        .hasSameSizeAs(requests)
        .hasOnlyElementsOfType(Outcome.Certified.class);
    return requests.stream()
        .map(request -> ((Outcome.Certified) outcomes.get(request)).getResult())
        .toList();
  }

  private static List<TransferMessage> recordTransfers(Simulation simulation) {
    List<TransferMessage> transfers = new ArrayList<>();
    simulation
        .cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, channel, message) -> {
              if (channel == Channel.TRANSFER && sender != receiver) {
                transfers.add(Messages.parseTrusted(TransferMessage.parser(), message));
              }
              return true;
            });
    return transfers;
  }
}
