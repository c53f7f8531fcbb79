package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Runs open-loop loads against hosts that have one core each. Every receipt is checked. */
final class OverloadScript {
  static final int OBJECT_COUNT = 6;
  static final int CLIENT_COUNT = 32;
  static final int RATE_LIMITED_CLIENT = CLIENT_COUNT;
  static final int RATE_LIMIT = 5;

  /** A slow service keeps the capacity, and so the number of simulated requests, low. */
  private static final long EXECUTION_COST_NS = 2_000_000;

  private static final long TIMEOUT_MS = 5_000;

  /** The indexes from {@code first} to {@code end - 1}. */
  record Range(int first, int end) {}

  record Completion(long sendTimeMs, long latencyMs, Outcome outcome) {
    boolean isCertified() {
      return outcome instanceof Outcome.Certified;
    }
  }

  final Simulation simulation;

  private final RandomGenerator random;
  private final SimulatedClient client;
  private final List<ByteString> payloads =
      IntStream.range(0, OBJECT_COUNT)
          .mapToObj(object -> RequestGenerator.createProbe(object, OBJECT_COUNT))
          .map(read -> ByteString.copyFrom(read.encode().payload()))
          .toList();
  private long requestCount;

  OverloadScript(int domainCount, long seed) {
    this(domainCount, seed, /* cpuSlowdown= */ 1, EXECUTION_COST_NS, /* roundIntervalMs= */ 50);
  }

  OverloadScript(
      int domainCount, long seed, int cpuSlowdown, long executionCostNs, int roundIntervalMs) {
    this(domainCount, seed, cpuSlowdown, executionCostNs, roundIntervalMs, /* shardCount= */ 0);
  }

  /** Returns a script of seven domains whose objects are all in one shard. */
  static OverloadScript createWithOneShard(long seed) {
    return new OverloadScript(7, seed, 1, EXECUTION_COST_NS, 50, /* shardCount= */ 1);
  }

  private OverloadScript(
      int domainCount,
      long seed,
      int cpuSlowdown,
      long executionCostNs,
      int roundIntervalMs,
      int shardCount) {
    CoreLogging.disableLogging();
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(domainCount, 1)
            .setObjects(OBJECT_COUNT, 7)
            .setShardCount(shardCount)
            .setClientCount(CLIENT_COUNT + 1)
            .customizeGenesis(
                genesis -> genesis.getClientsBuilder(RATE_LIMITED_CLIENT).setRateLimit(RATE_LIMIT))
            .setParameters(
                Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(roundIntervalMs).build())
            .build();
    simulation =
        new Simulation(
            new Scenario(
                seed, cluster, 0, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true),
            TraceOptions.SILENT);
    simulation.cluster.getHosts().forEach(host -> host.setCpuSlowdown(cpuSlowdown));
    simulation.faultyServices.setCallCharger(
        host -> simulation.cluster.getHost(host).getEnvironment().chargeCpuTime(executionCostNs));
    random = simulation.cluster.createRandom();
    client = new SimulatedClient(simulation.cluster, () -> 0);
  }

  void runSteps(Runnable steps) {
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              client.getCore().start();
              simulation.waitUntilServing("the start", /* outage= */ false);
              steps.run();
              simulation.monitor.checkFinalState();
            });
    assertThat(result.failure()).isNull();
  }

  /** Starts Poisson arrivals, and returns the list that receives their outcomes. */
  List<Completion> startLoad(
      double requestsPerSecond, long durationMs, Range objects, Range clients) {
    List<Completion> completions = new ArrayList<>();
    for (double delayUs = 0;
        delayUs < durationMs * 1e3;
        delayUs += random.nextExponential() * 1e6 / requestsPerSecond) {
      simulation
          .cluster
          .getScheduler()
          .scheduleUs((long) delayUs, () -> sendRequest(objects, clients, completions));
    }
    return completions;
  }

  /** Runs for {@code durationMs}, and then until every request has its outcome. */
  void finishLoad(long durationMs) {
    simulation.runForMs(durationMs + TIMEOUT_MS + 100);
  }

  void setSendDelayMs(long delayMs) {
    client.sendDelayMs = delayMs;
  }

  long getTimeMs() {
    return simulation.cluster.getScheduler().getTimeMs();
  }

  private void sendRequest(Range objects, Range clients, List<Completion> completions) {
    int object = random.nextInt(objects.first(), objects.end());
    Request.Builder request =
        Request.newBuilder()
            .setClient(random.nextInt(clients.first(), clients.end()))
            .setSessionId(client.getCore().getSessionId())
            .setRequestId(ByteString.copyFromUtf8("load-" + requestCount++))
            .setDeadlineMs(client.getLogTimeEstimator().computeDeadlineMs(TIMEOUT_MS))
            .setObject(object)
            .setPayload(payloads.get(object));
    SignedRequest signed = simulation.cluster.getTestCluster().signRequest(request.build());
    long sendTimeMs = getTimeMs();
    simulation.monitor.getOutcomeChecker().onSubmitted(signed.getRequest());
    client
        .getCore()
        .submitRequest(
            signed,
            TIMEOUT_MS,
            outcome -> {
              if (outcome instanceof Outcome.Certified certified) {
                simulation
                    .monitor
                    .getOutcomeChecker()
                    .checkReceipt(signed.getRequest(), certified.receipt());
              }
              completions.add(new Completion(sendTimeMs, getTimeMs() - sendTimeMs, outcome));
            });
  }
}
