package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Receipts of large batches earn almost no hedge budget. */
class LargeBatchHedgeTest {
  @ParameterizedTest
  @CsvSource({"2, 50, 30", "2, 128, 90", "4, 50, 100", "4, 50, 90", "4, 128, 30", "4, 128, 90"})
  void proposersThatDropRequestsFailNone(int hostileCount, int batchSize, int dropPercent) {
    ScriptedHosts hosts =
        startAttack(hostileCount, batchSize, dropPercent, ScriptedHosts.LATENCY_MS);

    hosts.runLoad(1, 6_000);

    assertThat(countFailures(hosts)).isZero();
    assertThat(hosts.getP99Ms()).isLessThan(2_500);
  }

  @ParameterizedTest
  @CsvSource({"2, 30", "2, 90", "2, 100", "4, 100"})
  void proposersThatDropRequestsFailNoneAtALatencyOfOneSecond(int hostileCount, int dropPercent) {
    ScriptedHosts hosts =
        startAttack(hostileCount, /* batchSize= */ 16, dropPercent, /* latencyMs= */ 1_000);

    hosts.runLoad(1, 10_000);

    assertThat(countFailures(hosts)).isZero();
  }

  @Test
  @ExpectedFailure(
      reason = "A request that three proposers in turn drop has no time left for a fourth",
      messagePattern = "failed requests")
  void fourProposersThatDropMostRequestsFailNoneAtALatencyOfOneSecond() {
    ScriptedHosts hosts =
        startAttack(
            /* hostileCount= */ 4,
            /* batchSize= */ 16,
            /* dropPercent= */ 90,
            /* latencyMs= */ 1_000);

    hosts.runLoad(1, 10_000);

    assertThat(countFailures(hosts)).as("failed requests").isZero();
  }

  @Test
  void aMedianLatencyOfOneSecondCausesFewHedges() {
    int requestCount = 20_000;
    int batchSize = 10;
    ScriptedHosts hosts = new ScriptedHosts(140, 1);
    hosts.authority.setBatchSize(batchSize);
    RandomGenerator random = new SplittableRandom(1);
    hosts.setAllBehaviors(
        request ->
            hosts.createReceiptReply(
                request, (long) (1_000 * Math.exp(random.nextGaussian(0, 0.25)))));
    hosts.runLoad(1, 5_000);

    hosts.runLoad(2, requestCount / 2);

    assertThat(countFailures(hosts)).isZero();
    assertThat(hosts.requestHosts.size() - requestCount).isLessThan(requestCount / batchSize / 4);
  }

  private static ScriptedHosts startAttack(
      int hostileCount, int batchSize, int dropPercent, long latencyMs) {
    ScriptedHosts hosts = new ScriptedHosts(1, 1);
    hosts.authority.setBatchSize(batchSize);
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, latencyMs));
    hosts.runLoad(1, 3_000);
    RandomGenerator random = new SplittableRandom(1);
    hosts.authority.getView(0).getMembersList().stream()
        .sorted(Comparator.comparing(Member::getDomain, Views.createProposerOrder(0)))
        .limit(hostileCount)
        .forEach(
            member ->
                hosts.requestBehaviors.put(
                    member.getHost(),
                    request ->
                        random.nextInt(100) < dropPercent
                            ? null
                            : hosts.createReceiptReply(request, latencyMs)));
    return hosts;
  }

  private static long countFailures(ScriptedHosts hosts) {
    return hosts.completions.stream()
        .filter(completion -> !(completion.outcome() instanceof Outcome.Certified))
        .count();
  }
}
