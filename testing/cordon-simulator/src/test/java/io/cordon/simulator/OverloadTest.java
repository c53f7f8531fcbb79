package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.client.Outcome.BackoffCause;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.runtime.Channel;
import io.cordon.simulator.OverloadScript.Completion;
import io.cordon.simulator.OverloadScript.Range;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seven hosts hold every object. The property {@code overload.seed} selects another schedule. */
class OverloadTest {
  /** In requests a second. The service alone would use a whole core at 500. */
  private static final int CAPACITY = 420;

  private static final long OVERLOAD_MS = 18_000;

  /** Until then an overload cannot be told from a burst, and its requests are queued. */
  private static final long ONSET_MS = 6_000;

  private static final long NORMAL_LATENCY_MS = 400;
  private static final Range ALL_OBJECTS = new Range(0, OverloadScript.OBJECT_COUNT);
  private static final Range OTHER_OBJECTS = new Range(1, OverloadScript.OBJECT_COUNT);
  private static final Range ALL_CLIENTS = new Range(0, OverloadScript.CLIENT_COUNT);
  private static final Range OTHER_CLIENTS = new Range(1, OverloadScript.CLIENT_COUNT);
  private static final Range FIRST = new Range(0, 1);

  private final OverloadScript script = new OverloadScript(7, Long.getLong("overload.seed", 1));
  private final Simulation simulation = script.simulation;

  @ParameterizedTest
  @CsvSource({"2, 6, false", "4, 6, true", "2, 1, true", "4, 1, false"})
  void goodputHoldsAndShedRequestsEndQuickly(int factor, int objectCount, boolean killsDomain) {
    script.runSteps(
        () -> {
          Range objects = new Range(0, objectCount);
          int recordCount = listRecords().size();
          long startMs = script.getTimeMs();
          List<Completion> load =
              script.startLoad(factor * CAPACITY, OVERLOAD_MS, objects, ALL_CLIENTS);
          simulation.runForMs(OVERLOAD_MS / 2);
          if (killsDomain) {
            simulation.cluster.getHost(0).crash();
          }
          simulation.runForMs(OVERLOAD_MS / 2);
          assertNormalLatencyAfterTwoSeconds(objects);

          List<Completion> steady = listSentFrom(load, startMs + ONSET_MS);
          List<Completion> certified = steady.stream().filter(Completion::isCertified).toList();
          assertThat(certified.size() * 1e3 / (OVERLOAD_MS - ONSET_MS))
              .isGreaterThan(0.9 * CAPACITY);
          assertThat(getPercentileMs(certified, 99)).isLessThan(1_000);
          assertThat(
                  load.stream()
                      .filter(item -> item.isCertified() && item.latencyMs() >= 1_000)
                      .count())
              .as("slow receipts, against a hundredth of those of a minute")
              .isLessThan(CAPACITY * 60 / 100);
          assertQuickBackoffs(steady, BackoffCause.OVERLOADED);
          if (killsDomain) {
            assertThat(listRecords())
                .flatMap(record -> record.getViewChange().getRemovalsList())
                .isNotEmpty()
                .allMatch(removal -> removal.getMember().getHost() == 0);
          } else {
            assertThat(listRecords()).hasSize(recordCount);
          }
        });
  }

  /** Each object has 20 copies, and every host is a validator too. */
  @ParameterizedTest
  @CsvSource({"2, 6, 800, true", "4, 1, 400, false"})
  void goodputHoldsWithFortyDomains(
      int factor, int objectCount, int capacity, boolean killsDomain) {
    OverloadScript large = new OverloadScript(40, Long.getLong("overload.seed", 1));
    large.runSteps(
        () -> {
          long startMs = large.getTimeMs();
          List<Completion> load =
              large.startLoad(
                  factor * capacity, 2 * ONSET_MS, new Range(0, objectCount), ALL_CLIENTS);
          large.simulation.runForMs(ONSET_MS);
          if (killsDomain) {
            int host =
                large.simulation.getClusterState().getGroup(0).getView().getMembers(0).getHost();
            large.simulation.cluster.getHost(host).crash();
          }
          large.finishLoad(ONSET_MS);

          List<Completion> steady = listSentFrom(load, startMs + ONSET_MS);
          List<Completion> certified = steady.stream().filter(Completion::isCertified).toList();
          assertThat(certified.size() * 1e3 / ONSET_MS).isGreaterThan(0.9 * capacity);
          assertThat(getPercentileMs(certified, 99)).isLessThan(1_000);
          assertQuickBackoffs(steady, BackoffCause.OVERLOADED);
        });
  }

  /** The conditions of the fault scenario {@code overload}, on hosts that are 20 times slower. */
  @Test
  void requestsThatArriveFasterThanHostsReadThemEndQuickly() {
    OverloadScript slow =
        new OverloadScript(
            7,
            Long.getLong("overload.seed", 1),
            /* cpuSlowdown= */ 20,
            /* executionCostNs= */ 60_000,
            /* roundIntervalMs= */ 80);
    slow.runSteps(
        () -> {
          long burstMs = 10_000;
          List<Completion> baseLoad =
              slow.startLoad(12, 3_000 + burstMs + 5_000, ALL_OBJECTS, ALL_CLIENTS);
          slow.simulation.runForMs(3_000);
          long startMs = slow.getTimeMs();
          List<Completion> load = slow.startLoad(1_000, burstMs, ALL_OBJECTS, ALL_CLIENTS);
          slow.finishLoad(burstMs + 5_000);

          List<Completion> steady = listSentFrom(load, startMs + 5_000);
          assertThat(getPercentileMs(listFailures(steady), 50))
              .as("median to a failure")
              .isLessThanOrEqualTo(500);
          assertThat(getPercentileMs(steady.stream().filter(Completion::isCertified).toList(), 50))
              .as("median to a receipt")
              .isLessThanOrEqualTo(2_500);
          assertThat(
                  load.stream()
                      .filter(Completion::isCertified)
                      .map(item -> (item.sendTimeMs() - startMs) / 1_000)
                      .distinct())
              .as("seconds with a certified request")
              .hasSize((int) burstMs / 1_000);
          assertAllCertified(listSentFrom(baseLoad, startMs + burstMs + 3_000));
        });
  }

  @Test
  void aPauseOfThreeMembersAtThreeQuartersOfTheCapacityFailsNoRequest() {
    script.runSteps(
        () -> {
          List<Completion> load =
              script.startLoad(0.75 * CAPACITY, 14_000, ALL_OBJECTS, ALL_CLIENTS);
          simulation.runForMs(5_000);
          List<SimulatedHost> hosts = simulation.cluster.getHosts().subList(0, 3);
          hosts.forEach(SimulatedHost::pause);
          simulation.runForMs(2_000);
          hosts.forEach(SimulatedHost::resume);
          script.finishLoad(7_000);
          assertAllCertified(load);
        });
  }

  @Test
  void anOverloadedObjectFailsNoRequestOfAnother() {
    assertIsolation(4 * CAPACITY, FIRST, CAPACITY / 4, OTHER_OBJECTS);
  }

  @Test
  void aClientWithMostOfTheLoadFailsNoRequestOfAnother() {
    assertIsolation(CAPACITY, ALL_OBJECTS, CAPACITY * 2 / 3, ALL_OBJECTS);
  }

  @Test
  void aRateLimitedClientLearnsTheCauseAtOnce() {
    script.runSteps(
        () -> {
          Range client =
              new Range(OverloadScript.RATE_LIMITED_CLIENT, OverloadScript.RATE_LIMITED_CLIENT + 1);
          List<Completion> load = script.startLoad(6_000, 100, ALL_OBJECTS, client);
          script.finishLoad(100);
          assertThat(load).anyMatch(Completion::isCertified);
          assertQuickBackoffs(load, BackoffCause.RATE_LIMITED);
        });
  }

  @Test
  void latencyIsNormalTwoSecondsAfterALongStallOfTheGroups() {
    script.runSteps(
        () -> {
          script.startLoad(CAPACITY / 4.0, 23_000, ALL_OBJECTS, ALL_CLIENTS);
          simulation.runForMs(3_000);
          SimulatedNetwork.Filter filter =
              (_, _, channel, _) -> channel != Channel.REPLICA && channel != Channel.PROBE;
          simulation.cluster.getNetwork().addFilter(filter);
          simulation.runForMs(20_000);
          simulation.cluster.getNetwork().removeFilter(filter);
          assertNormalLatencyAfterTwoSeconds(ALL_OBJECTS);
        });
  }

  private void assertIsolation(int heavyRate, Range heavyObjects, int rate, Range objects) {
    script.runSteps(
        () -> {
          List<Completion> load =
              script.startLoad(rate, 3_000 + OVERLOAD_MS, objects, OTHER_CLIENTS);
          simulation.runForMs(3_000);
          List<Completion> heavyLoad =
              script.startLoad(heavyRate, OVERLOAD_MS, heavyObjects, FIRST);
          script.finishLoad(OVERLOAD_MS);
          assertThat(listFailures(heavyLoad)).isNotEmpty();
          assertAllCertified(load);
        });
  }

  private void assertNormalLatencyAfterTwoSeconds(Range objects) {
    long normalFromMs = script.getTimeMs() + 2_000;
    List<Completion> load = script.startLoad(CAPACITY / 4.0, 4_000, objects, ALL_CLIENTS);
    script.finishLoad(4_000);
    assertAllCertified(listSentFrom(load, normalFromMs));
    assertThat(getPercentileMs(listSentFrom(load, normalFromMs), 99))
        .as("p99 after two seconds")
        .isLessThan(NORMAL_LATENCY_MS);
  }

  private List<ManagementRecord> listRecords() {
    return simulation.monitor.getLog().getRecords();
  }

  private static void assertAllCertified(List<Completion> load) {
    assertThat(load).isNotEmpty();
    assertThat(listFailures(load)).as("failed requests").isEmpty();
  }

  private static void assertQuickBackoffs(List<Completion> load, BackoffCause cause) {
    List<Completion> failures = listFailures(load);
    long quickCount =
        failures.stream()
            .filter(failure -> failure.latencyMs() < 1_000)
            .filter(
                failure ->
                    failure.outcome() instanceof Outcome.Unknown unknown
                        && unknown.backoff() != null
                        && unknown.backoff().cause() == cause)
            .count();
    assertThat(quickCount).isGreaterThan(failures.size() * 95L / 100);
  }

  private static List<Completion> listFailures(List<Completion> load) {
    return load.stream().filter(completion -> !completion.isCertified()).toList();
  }

  private static List<Completion> listSentFrom(List<Completion> load, long timeMs) {
    return load.stream().filter(completion -> completion.sendTimeMs() >= timeMs).toList();
  }

  private static long getPercentileMs(List<Completion> load, int percent) {
    return load.stream()
        .mapToLong(Completion::latencyMs)
        .sorted()
        .toArray()[load.size() * percent / 100];
  }
}
