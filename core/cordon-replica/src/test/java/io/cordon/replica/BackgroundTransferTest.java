package io.cordon.replica;

import static io.cordon.replica.TransferTest.INITIAL_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.runtime.Channel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Downloads of 10 MB that fill no vacancy, while the shard executes requests. */
class BackgroundTransferTest {
  private static final int CANDIDATE = 8;

  private final ReplicaHarness harness = TransferTest.createHarness(host -> host < 5);
  private long linkBytes;
  private long linkIdleAtMs;

  @BeforeEach
  void startLoad() {
    harness.runLoad(0, 1_500);
    harness.group.listedCheckpointCount = 1;
    harness.group.movesReplica = true;
  }

  @ParameterizedTest
  @CsvSource({"100, 2000, 2900", "75, 4000, 6000", "0, 14000, 24000"})
  void theRateFollowsTheIdleTimeOfTheReceiver(int busyPercent, long minRate, long maxRate) {
    harness.getHost(CANDIDATE).setBusyPercent(busyPercent);
    harness.cluster.runForMs(50_000);

    assertThat(INITIAL_STATE.getByteCount() / measureDownloadMs(10_000))
        .isBetween(minRate, maxRate);
  }

  @Test
  void anUrgentLearnerIsPacedToo() {
    harness.group.movesReplica = false;
    harness.group.hasUrgentSpares = true;
    harness.getHost(CANDIDATE).setBusyPercent(100);
    harness.cluster.runForMs(50_000);

    assertThat(INITIAL_STATE.getByteCount() / measureDownloadMs(10_000)).isBetween(2_000L, 2_900L);
  }

  /** At 500 kbit/s the download outlasts the sources' pins, and moves to a newer checkpoint. */
  @ParameterizedTest
  @ValueSource(ints = {500, 1_000, 2_000, 6_000})
  void aSlowLinkCarriesLittleMoreThanTheState(int rateKbit) {
    long bytesPerMs = rateKbit / 8;
    limitCandidateLink(bytesPerMs);
    long maxBytes = INITIAL_STATE.getByteCount() * 3 / 2;
    harness.group.addCandidate(CANDIDATE);
    long endMs = harness.getTimeMs() + maxBytes / bytesPerMs;

    while (harness.group.findMember(CANDIDATE) == null && harness.getTimeMs() < endMs) {
      harness.incrementCounter(0);
      harness.cluster.runForMs(500);
    }

    assertThat(harness.group.findMember(CANDIDATE)).as("after %d bytes", linkBytes).isNotNull();
    assertThat(linkBytes).isLessThan(maxBytes);
  }

  private long measureDownloadMs(long timeoutMs) {
    long startMs = harness.getTimeMs();
    harness.group.addCandidate(CANDIDATE);
    harness.waitUntil(
        () ->
            harness.getMetric(CANDIDATE, "replica_transferred_bytes")
                >= INITIAL_STATE.getByteCount(),
        timeoutMs);
    return harness.getTimeMs() - startMs;
  }

  /** Proposals wait behind chunks too. */
  private void limitCandidateLink(long bytesPerMs) {
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              if (to != CANDIDATE
                  || from == CANDIDATE
                  || (channel != Channel.TRANSFER && channel != Channel.REPLICA)) {
                return true;
              }
              long nowMs = harness.getTimeMs();
              linkBytes += frame.size();
              linkIdleAtMs = Math.max(nowMs, linkIdleAtMs) + frame.size() / bytesPerMs;
              harness
                  .getHost(to)
                  .getEnvironment()
                  .schedule(
                      linkIdleAtMs - nowMs,
                      () -> harness.getReplicas(to).onMessage(from, channel, frame));
              return false;
            });
  }
}
