package io.cordon.client.core;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.Outcome;
import io.cordon.client.core.ScriptedHosts.Reply;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.Request;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retries in a shard of 1,000 requests/s, whose seven members rotate. */
class RotationRetryTest {
  private final ScriptedHosts hosts = new ScriptedHosts(1, 1);

  @ParameterizedTest
  @CsvSource({"2, 30, 150, 1200", "2, 90, 150, 1200", "4, 100, 150, 1200", "2, 90, 600, 3500"})
  void proposersThatDropRequestsFailNone(
      int hostileCount, int dropPercent, long latencyMs, long maxP99Ms) {
    startRotation(latencyMs);
    RandomGenerator random = new SplittableRandom(1);
    setMemberBehaviors(
        hostileCount,
        request ->
            random.nextInt(100) < dropPercent
                ? null
                : hosts.createReceiptReply(request, latencyMs));

    hosts.runLoad(1, 8_000);

    assertAllCertified();
    assertThat(hosts.getP99Ms()).isLessThan(maxP99Ms);
  }

  /** The timeout leaves time for only one hedge. */
  @Test
  void threeSilentProposersFailNoRequestAtALatencyOfOneAndAHalfSeconds() {
    startRotation(/* latencyMs= */ 1_500);
    setMemberBehaviors(3, _ -> null);

    hosts.runLoad(1, 6_000);

    assertAllCertified();
  }

  @Test
  void feignedOverloadsFailNoRequestWhileNoHostIsIdle() {
    startRotation(ScriptedHosts.LATENCY_MS);
    hosts.setAllBehaviors(
        request ->
            hosts.lastAdmission == Admission.ADMISSION_IF_IDLE
                ? ScriptedHosts.createRefusal(REFUSAL_REASON_OVERLOADED)
                : hosts.createReceiptReply(request, ScriptedHosts.LATENCY_MS));
    setMemberBehaviors(4, _ -> ScriptedHosts.createRefusal(REFUSAL_REASON_OVERLOADED));

    hosts.runLoad(1, 6_000);

    assertAllCertified();
    assertThat(hosts.requestHosts).hasSizeLessThan(6_100);
  }

  @Test
  void aBlockedShardGetsFewHedges() {
    startRotation(ScriptedHosts.LATENCY_MS);
    long endMs = hosts.getMonotonicTimeMs() + 2_000;
    hosts.setAllBehaviors(
        request ->
            hosts.createReceiptReply(
                request,
                Math.max(0, endMs - hosts.getMonotonicTimeMs()) + ScriptedHosts.LATENCY_MS));

    hosts.runLoad(1, 3_000);

    assertAllCertified();
    assertThat(hosts.requestHosts).hasSizeLessThan(3_020);
  }

  @Test
  void theLastRequestIsHedgedAlthoughNoLaterOneIsAnswered() {
    startRotation(ScriptedHosts.LATENCY_MS);
    hosts.completions.clear();
    hosts.submitRequest(0);
    hosts.scheduler.runForMs(1);
    hosts.setAllBehaviors(_ -> null);
    hosts.submitRequest(0);
    hosts.requestBehaviors.clear();

    hosts.scheduler.runForMs(1_000);

    assertThat(hosts.completions).hasSize(2);
    assertAllCertified();
  }

  private void startRotation(long latencyMs) {
    hosts.shardRequestsPerSecond = 1_000;
    hosts.authority.setBatchSize(32);
    hosts.setAllBehaviors(request -> hosts.createReceiptReply(request, latencyMs));
    hosts.runLoad(1, 3_000);
    hosts.runLoad(1, 3_000);
    assertThat(hosts.requestHosts.stream().distinct()).hasSize(7);
  }

  private void setMemberBehaviors(int memberCount, Function<Request, Reply> behavior) {
    hosts.authority.getView(0).getMembersList().stream()
        .limit(memberCount)
        .forEach(member -> hosts.requestBehaviors.put(member.getHost(), behavior));
  }

  private void assertAllCertified() {
    assertThat(
            hosts.completions.stream()
                .filter(item -> !(item.outcome() instanceof Outcome.Certified))
                .count())
        .as("failed requests")
        .isZero();
  }
}
