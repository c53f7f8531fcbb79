package io.cordon.operations;

import static io.cordon.protocol.proto.ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE;
import static io.cordon.protocol.proto.ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING;
import static io.cordon.protocol.proto.ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ChangeHistoryWait;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Seven domains of two hosts, so that f is 2. */
class ChangeHistoryCheckTest {
  private static final long MISSING_MS = Duration.ofDays(3).toMillis();

  private final Roster roster = TestCluster.newBuilder().setDomains(7, 2).build().getRoster();
  private final Map<Integer, ReplicaStatus> copiesByHost = new HashMap<>();
  private final ChangeHistoryWait wait = new ChangeHistoryWait();

  @Test
  void falseReportsOfFDomainsDoNotEndTheWait() {
    setState(CHANGE_HISTORY_STATE_COPYING, 4, 5, 6);
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1, 2);
    copiesByHost.put(roster.getActiveHosts(0).getLast(), copiesByHost.get(getHost(0)));
    assertThat(listAwaitedHosts(Duration.ZERO)).hasSize(3);
    assertThat(listAwaitedHosts(Duration.ofDays(2))).hasSize(3);

    setState(CHANGE_HISTORY_STATE_COMPLETE, 3);

    assertThat(listAwaitedHosts(Duration.ofDays(2))).isEmpty();
  }

  @Test
  void aHistoryThatNoHostHasIsNotAwaited() {
    setState(CHANGE_HISTORY_STATE_UNAVAILABLE, 0, 1, 2, 3);

    assertThat(listAwaitedHosts(Duration.ZERO)).isEmpty();
  }

  @Test
  void fDomainsThatReportNoProgressAreIgnoredAfterAMinute() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1);
    setState(CHANGE_HISTORY_STATE_COPYING, 2, 3);
    assertThat(listAwaitedHosts(Duration.ZERO)).hasSize(2);
    assertThat(listAwaitedHosts(Duration.ofSeconds(60))).hasSize(2);

    assertThat(listAwaitedHosts(Duration.ofSeconds(61))).isEmpty();
  }

  @Test
  void aHolderThatReportsProgressIsAwaitedForAtMostADay() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1);
    setState(CHANGE_HISTORY_STATE_COPYING, 2);
    listAwaitedHosts(Duration.ZERO);
    copiesByHost.compute(getHost(2), (_, copy) -> copy.toBuilder().setMissingChangeMs(1).build());

    assertThat(listAwaitedHosts(Duration.ofHours(24))).containsExactly(getHost(2));
    assertThat(listAwaitedHosts(Duration.ofHours(24).plusMillis(1))).isEmpty();
  }

  /** A saturated host needs more than a day at this rate, unless the chain is short. */
  @Test
  void fDomainsThatCopySlowlyAreAwaitedUntilTheirProgressEnds() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1);
    setState(CHANGE_HISTORY_STATE_COPYING, 2, 3);
    for (Duration time = Duration.ZERO; time.toHours() < 1; time = time.plusSeconds(30)) {
      long missingMs = MISSING_MS - time.toMillis() * 3 / 2;
      copiesByHost.replaceAll((_, copy) -> copy.toBuilder().setMissingChangeMs(missingMs).build());
      assertThat(listAwaitedHosts(time)).as("awaited hosts after %s", time).hasSize(2);
    }

    assertThat(listAwaitedHosts(Duration.ofSeconds(3_631))).isEmpty();
  }

  @Test
  void theOnlyHolderIsAwaitedWithoutProgress() {
    setState(CHANGE_HISTORY_STATE_COPYING, 0);
    listAwaitedHosts(Duration.ZERO);

    assertThat(listAwaitedHosts(Duration.ofDays(2))).containsExactly(getHost(0));
  }

  @Test
  void aCommandCountsNeitherLeavingHostsNorWaivedObjects() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1, 2, 3);
    setState(CHANGE_HISTORY_STATE_COPYING, 4);
    Map<Integer, HostStatus> statuses = new HashMap<>();
    copiesByHost.forEach(
        (host, copy) -> statuses.put(host, HostStatus.newBuilder().addReplicas(copy).build()));
    ChangeHistoryCheck check = new ChangeHistoryCheck(_ -> true);

    assertThat(check.listBlockers(roster, statuses, _ -> false)).isEmpty();
    assertThat(check.listBlockers(roster, statuses, host -> host == getHost(0)))
        .singleElement()
        .asString()
        .endsWith("is being copied to 1 hosts: " + roster.getHost(getHost(4)).getName());
    assertThat(
            new ChangeHistoryCheck(object -> object != 0)
                .listBlockers(roster, statuses, host -> host == getHost(0)))
        .isEmpty();
  }

  @Test
  @ExpectedFailure(
      reason = "Their reports equal those of hostile holders that feign progress",
      messagePattern = "(?s).*awaited slow holders.*")
  void correctHoldersThatNeedMoreThanADayAreAwaited() {
    reportProgressUntil(Duration.ofHours(25));

    assertThat(listAwaitedHosts(Duration.ofHours(25))).as("awaited slow holders").hasSize(2);
  }

  @Test
  @ExpectedFailure(
      reason = "Their reports equal those of slow correct holders",
      messagePattern = "(?s).*awaited hostile holders.*")
  void hostileHoldersThatFeignProgressAreIgnoredWithinAnHour() {
    reportProgressUntil(Duration.ofHours(1));

    assertThat(listAwaitedHosts(Duration.ofHours(1))).as("awaited hostile holders").isEmpty();
  }

  /** Two domains are complete, and two report that they copy 1.5 s of blocks a second. */
  private void reportProgressUntil(Duration endTime) {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1);
    setState(CHANGE_HISTORY_STATE_COPYING, 2, 3);
    for (Duration time = Duration.ZERO; time.compareTo(endTime) < 0; time = time.plusSeconds(30)) {
      long missingMs = MISSING_MS - time.toMillis() * 3 / 2;
      copiesByHost.replaceAll((_, copy) -> copy.toBuilder().setMissingChangeMs(missingMs).build());
      listAwaitedHosts(time);
    }
  }

  private void setState(ChangeHistoryState state, int... domains) {
    for (int domain : domains) {
      copiesByHost.put(
          getHost(domain),
          ReplicaStatus.newBuilder()
              .setChangeHistory(state)
              .setMissingChangeMs(MISSING_MS)
              .build());
    }
  }

  private int getHost(int domain) {
    return roster.getActiveHosts(domain).getFirst();
  }

  private List<Integer> listAwaitedHosts(Duration time) {
    return wait.listAwaitedHosts(roster, 0, copiesByHost, time.toMillis());
  }
}
