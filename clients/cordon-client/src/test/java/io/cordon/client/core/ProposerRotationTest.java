package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProposerRotationTest {
  private static final List<Integer> HOSTS = IntStream.range(0, 21).boxed().toList();
  private static final int EQUAL_SHARE = 1_000;
  private static final int SLOT_COUNT = HOSTS.size() * EQUAL_SHARE;

  private final HostHealth health = new HostHealth();
  private final ProposerRotation rotation = new ProposerRotation(health);

  @BeforeEach
  void recordEqualLatencies() {
    HOSTS.forEach(host -> rotation.recordLatency(host, 200, /* nowMs= */ -10_000));
  }

  @Test
  void clientsWithDifferentClocksAgreeOnTheSlot() {
    ProposerRotation other = new ProposerRotation(health);
    long skewMs = 987_654;
    for (long timeMs = 1_000; timeMs < 9_000; timeMs += 10) {
      rotation.recordLogTime(timeMs - 100, timeMs);
      other.recordLogTime(timeMs - 100, timeMs + skewMs);
      // A repeated request has the log time of its first execution.
      other.recordLogTime(timeMs - 900, timeMs + skewMs);

      assertThat(other.getSlot(1_000, timeMs + skewMs)).isEqualTo(rotation.getSlot(1_000, timeMs));
    }
  }

  @Test
  void aHigherRateShortensTheSlots() {
    assertThat(countSlotsIn1024Ms(1_000)).isEqualTo(8);
    assertThat(countSlotsIn1024Ms(2_000)).isEqualTo(16);
    assertThat(countSlotsIn1024Ms(Integer.MAX_VALUE)).isEqualTo(32);
  }

  @Test
  void equalHostsGetEqualShares() {
    List<Integer> owners = listOwners(0);

    HOSTS.forEach(host -> assertThat(Collections.frequency(owners, host)).isBetween(880, 1_120));
  }

  @Test
  void aBusyHostGetsFewSlotsUntilItsReportExpires() {
    HOSTS.forEach(host -> rotation.recordLoad(host, host == 2 ? 90 : 50, 0));

    assertThat(Collections.frequency(listOwners(1_000), 2)).isBetween(1, EQUAL_SHARE / 20);
    assertThat(Collections.frequency(listOwners(10_000), 2)).isGreaterThan(880);
  }

  @Test
  void hostsThatClaimToBeIdleGainNoSlots() {
    HOSTS.forEach(host -> rotation.recordLoad(host, host < 10 ? Integer.MIN_VALUE : 80, 0));

    assertThat(Collections.frequency(listOwners(0), 0)).isLessThan(1_120);
  }

  @Test
  void aSlowMajorityThatClaimsToBeIdleGetsFewSlotsUntilItsLatencyFades() {
    for (int host : HOSTS) {
      rotation.recordLoad(host, host < 13 ? 0 : 60, 0);
      rotation.recordLatency(host, host < 13 ? 500 : 200, 0);
    }

    assertThat(listOwners(0).stream().filter(host -> host < 13)).hasSizeLessThan(SLOT_COUNT / 10);
    assertThat(Collections.frequency(listOwners(20_000), 0)).isGreaterThan(880);
  }

  @Test
  void suspicionLowersAShareUnlessEveryHostIsSuspected() {
    List<Integer> owners = listOwners(0);
    health.recordFailure(4, 0, 0);
    assertThat(Collections.frequency(listOwners(0), 4)).isBetween(50, 150);

    HOSTS.forEach(host -> health.recordFailure(host, 0, 0));
    assertThat(listOwners(0)).isEqualTo(owners);
  }

  @Test
  void slightlyDifferentReportsChangeFewOwners() {
    HOSTS.forEach(host -> rotation.recordLoad(host, 50, 0));
    List<Integer> before = listOwners(0);
    HOSTS.forEach(host -> rotation.recordLoad(host, 49 + host % 3, 0));
    List<Integer> after = listOwners(0);

    assertThat(
            IntStream.range(0, SLOT_COUNT)
                .filter(slot -> !before.get(slot).equals(after.get(slot))))
        .hasSizeLessThan(SLOT_COUNT / 20);
  }

  @Test
  void onlyHostsWithoutARecentReportAreQueriedAndEachOnce() {
    rotation.recordLoad(1, 50, 0);
    List<Integer> hosts = List.of(0, 1, 2);

    assertThat(rotation.takeHostToQuery(hosts, 100)).hasValue(0);
    assertThat(rotation.takeHostToQuery(hosts, 100)).hasValue(2);
    assertThat(rotation.takeHostToQuery(hosts, 100)).isEmpty();
    assertThat(rotation.takeHostToQuery(hosts, 2_000)).hasValue(1);
  }

  private long countSlotsIn1024Ms(int requestsPerSecond) {
    return IntStream.range(0, 1_024)
        .map(timeMs -> rotation.getSlot(requestsPerSecond, timeMs))
        .distinct()
        .count();
  }

  private List<Integer> listOwners(long nowMs) {
    return IntStream.range(0, SLOT_COUNT)
        .mapToObj(slot -> rotation.rankHosts(HOSTS, /* shard= */ 3, slot, nowMs).getFirst())
        .toList();
  }
}
