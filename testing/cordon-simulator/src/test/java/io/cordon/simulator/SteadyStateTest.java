package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.simulator.checks.BoundsChecker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Finds tables that grow with time, which a seed is too short to show. */
class SteadyStateTest {
  private static final long WARM_UP_MS = 200_000;
  private static final long SAMPLE_INTERVAL_MS = 7_300;
  private static final int SAMPLES_PER_PERIOD = 20;
  private static final long SLACK_ELEMENTS = 50;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          TestCluster.newBuilder()
              .setHostCounts(3, 1, 1, 1)
              .setObjects(2, 4)
              .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
              .build(),
          1);

  @Test
  void noCollectionOrStoredTableGrowsUnderConstantLoad() {
    ServiceResolver services = new ClassPathServiceResolver(List.of(new PrescriptionService()));
    List<Node> nodes =
        cluster.startAll(context -> new Node(context, services, InitialStateSource.NONE));
    SimulatedClient client = new SimulatedClient(cluster, () -> 0);
    client.getCore().start();
    List<Outcome> outcomes = new ArrayList<>();
    cluster.runForMs(5_000);
    scheduleReads(client, 0, outcomes);
    cluster.runForMs(WARM_UP_MS);
    Map<String, Long> earlier = measureMaxima(nodes, client);
    Map<String, Long> later = measureMaxima(nodes, client);

    assertThat(outcomes).isNotEmpty().hasOnlyElementsOfType(Outcome.Certified.class);
    assertThat(later).containsKeys("OrderLog.positions", "CONSENSUS_BLOCKS");
    later
        .entrySet()
        .removeIf(
            size ->
                size.getValue()
                    <= earlier.getOrDefault(size.getKey(), 0L) * 6 / 5 + SLACK_ELEMENTS);
    assertThat(later).as("tables that grew from %s", earlier).isEmpty();
  }

  private void scheduleReads(SimulatedClient client, int requestId, List<Outcome> outcomes) {
    int object = requestId % 2;
    Request request =
        Request.newBuilder()
            .setRequestId(ByteString.copyFromUtf8(Integer.toString(requestId)))
            .setDeadlineMs(cluster.getScheduler().getWallTimeMs() + 5_000)
            .setObject(object)
            .setPayload(
                ByteString.copyFrom(RequestGenerator.createProbe(object, 2).encode().payload()))
            .build();
    client
        .getCore()
        .submitRequest(cluster.getTestCluster().signRequest(request), 5_000, outcomes::add);
    cluster.getScheduler().scheduleMs(150, () -> scheduleReads(client, requestId + 1, outcomes));
  }

  private Map<String, Long> measureMaxima(List<Node> nodes, SimulatedClient client) {
    Map<String, Long> maxima = new TreeMap<>();
    for (int sample = 0; sample < SAMPLES_PER_PERIOD; sample++) {
      cluster.runForMs(SAMPLE_INTERVAL_MS);
      Map<String, Long> sizes =
          CollectionSizes.measureCollections(List.of(nodes, client.getCore()));
      for (SimulatedHost host : cluster.getHosts()) {
        for (Table table : Table.values()) {
          sizes.merge(table.name(), BoundsChecker.countKeys(host, table), Long::sum);
        }
      }
      sizes.forEach((name, size) -> maxima.merge(name, size, Math::max));
    }
    return maxima;
  }
}
