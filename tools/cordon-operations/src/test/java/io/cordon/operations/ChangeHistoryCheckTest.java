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
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven domains of two hosts, so that f is 2. */
class ChangeHistoryCheckTest {
  private static final long MISSING_MS = Duration.ofDays(3).toMillis();

  private final Roster roster = TestCluster.newBuilder().setDomains(7, 2).build().getRoster();
  private final Map<Integer, ReplicaStatus> copiesByHost = new HashMap<>();
  private final ShardLearners.Builder learners = ShardLearners.newBuilder();
  private ChangeHistoryWait wait = new ChangeHistoryWait();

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fDomainsThatReportNoProgressAreIgnoredAfterAMinute(boolean isReadiness) {
    allowIgnoringLateHolders(isReadiness);
    setState(CHANGE_HISTORY_STATE_COPYING, 2, 3);
    assertThat(listAwaitedHosts(Duration.ZERO)).hasSize(2);
    assertThat(listAwaitedHosts(Duration.ofSeconds(60))).hasSize(2);

    assertThat(listAwaitedHosts(Duration.ofSeconds(61))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderThatReportsProgressIsAwaitedForAtMostADay(boolean isReadiness) {
    allowIgnoringLateHolders(isReadiness);
    setState(CHANGE_HISTORY_STATE_COPYING, 2);
    listAwaitedHosts(Duration.ZERO);
    copiesByHost.compute(getHost(2), (_, copy) -> copy.toBuilder().setMissingChangeMs(1).build());

    assertThat(listAwaitedHosts(Duration.ofHours(24))).containsExactly(getHost(2));
    assertThat(listAwaitedHosts(Duration.ofHours(24).plusMillis(1))).isEmpty();
  }

  /** A saturated host needs more than a day at this rate, unless the chain is short. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fDomainsThatCopySlowlyAreAwaitedUntilTheirProgressEnds(boolean isReadiness) {
    allowIgnoringLateHolders(isReadiness);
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
  void theSourceOfAGapIsAwaitedWhileItAnswersAndIsNotIgnored() {
    int source = getHost(5);
    List<View> views = List.of(View.getDefaultInstance());
    setState(CHANGE_HISTORY_STATE_UNAVAILABLE, 1, 2);
    copiesByHost.replaceAll((_, copy) -> copy.toBuilder().addGapSourceHosts(source).build());
    Map<Integer, HostStatus> statuses = createStatuses();
    ChangeHistoryCheck check = new ChangeHistoryCheck(_ -> true);

    assertThat(check.listBlockers(roster, views, statuses, _ -> false, host -> host == source))
        .singleElement()
        .asString()
        .contains("a gap that hosts " + getHostName(5) + " have not denied");
    assertThat(check.listBlockers(roster, views, statuses, host -> host == source)).isEmpty();
    statuses.remove(source);
    assertThat(check.listBlockers(roster, views, statuses, _ -> false)).isEmpty();
  }

  @Test
  void aCommandCountsNeitherLeavingHostsNorWaivedObjects() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1, 2, 3);
    setState(CHANGE_HISTORY_STATE_COPYING, 4);
    Map<Integer, HostStatus> statuses = createStatuses();
    ChangeHistoryCheck check = new ChangeHistoryCheck(_ -> true);

    assertThat(check.listBlockers(roster, List.of(View.getDefaultInstance()), statuses, _ -> false))
        .isEmpty();
    assertThat(
            check.listBlockers(
                roster, List.of(View.getDefaultInstance()), statuses, host -> host == getHost(0)))
        .singleElement()
        .asString()
        .contains("is being copied to 1 hosts: " + getHostName(4) + ";", "--ignore-host");
    assertThat(
            new ChangeHistoryCheck(object -> object != 0)
                .listBlockers(
                    roster,
                    List.of(View.getDefaultInstance()),
                    statuses,
                    host -> host == getHost(0)))
        .isEmpty();
  }

  @Test
  void aRemovalNamesTheCopyingHoldersAndTheObjectsToWaive() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1, 2);
    setState(CHANGE_HISTORY_STATE_COPYING, 3);

    assertThat(formatRemovalBlockers(createStatuses()))
        .contains("is being copied to 1 hosts: " + getHostName(3))
        .endsWith("--allow-loss 0");
  }

  @Test
  void aRemovalAwaitsASilentMemberUnlessACorrectHolderIsComplete() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1, 2);
    Map<Integer, HostStatus> statuses = createStatuses();
    statuses.remove(getHost(3));
    assertThat(formatRemovalBlockers(statuses))
        .contains("do not answer, on 1 hosts: " + getHostName(3))
        .endsWith("--allow-loss 0");

    setState(CHANGE_HISTORY_STATE_COMPLETE, 4);
    statuses = createStatuses();
    statuses.remove(getHost(3));

    assertThat(formatRemovalBlockers(statuses)).isEmpty();
  }

  @Test
  void aRemovalAwaitsHoldersThatLackBlocksOfTheRemovedHost() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0);
    setState(CHANGE_HISTORY_STATE_UNAVAILABLE, 1, 2, 3);

    assertThat(formatRemovalBlockers(createStatuses()))
        .contains("has a gap, whose blocks may be only on 1 hosts: " + getHostName(0));
  }

  /** The blocks of the host that stays can name blocks that only the removed host has. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void aRemovalAwaitsASilentHostWhileTheHistoryHasAGap(int silentDomain) {
    setState(CHANGE_HISTORY_STATE_UNAVAILABLE, 0, 1, 2, 3);
    Map<Integer, HostStatus> statuses = createStatuses();
    ReplicaStatus otherCopy =
        ReplicaStatus.newBuilder()
            .setShard(1)
            .setChangeHistory(CHANGE_HISTORY_STATE_COMPLETE)
            .build();
    statuses.put(getHost(5), HostStatus.newBuilder().addReplicas(otherCopy).build());
    statuses.remove(getHost(silentDomain));

    String expectedHosts =
        silentDomain == 0
            ? "1 hosts: " + getHostName(0)
            : "2 hosts: " + getHostName(0) + " " + getHostName(silentDomain);
    assertThat(formatRemovalBlockers(statuses))
        .contains("has a gap, whose blocks may be only on " + expectedHosts + ";");
  }

  /** A former holder reports no copy, and the holders' next search can be minutes away. */
  @Test
  void aRemovalOfAFormerHolderThatAnswersAwaitsTheEndOfAGap() {
    setState(CHANGE_HISTORY_STATE_UNAVAILABLE, 1, 2, 3, 4);
    assertThat(formatRemovalBlockers(createStatuses()))
        .contains("has a gap, whose blocks may be only on 1 hosts: " + getHostName(0))
        .endsWith("--allow-loss 0");

    setState(CHANGE_HISTORY_STATE_COMPLETE, 1, 2, 3);

    assertThat(formatRemovalBlockers(createStatuses())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"complete_hosts", "incomplete_hosts", "successor_hosts"})
  void aRemovalAwaitsAPossibleLearnerUnlessACorrectHolderIsComplete(String fieldName) {
    learners.addRepeatedField(ShardLearners.getDescriptor().findFieldByName(fieldName), getHost(5));
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1, 2);
    Map<Integer, HostStatus> statuses = createStatuses();
    statuses.remove(getHost(5));
    statuses.remove(roster.getActiveHosts(1).getLast());
    assertThat(formatRemovalBlockers(statuses))
        .contains("do not answer, on 1 hosts: " + getHostName(5));

    statuses.put(getHost(3), statuses.get(getHost(1)));

    assertThat(formatRemovalBlockers(statuses)).isEmpty();
  }

  @Test
  void aSilentHostWithoutACopyDelaysARemovalOnlyWhileTheHistoryHasAGap() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 1, 2);
    Map<Integer, HostStatus> statuses = createStatuses();
    statuses.keySet().removeAll(List.of(getHost(0), getHost(5)));
    assertThat(formatRemovalBlockers(statuses)).isEmpty();

    setState(CHANGE_HISTORY_STATE_UNAVAILABLE, 3);
    statuses.put(getHost(3), createStatuses().get(getHost(3)));

    assertThat(formatRemovalBlockers(statuses))
        .contains("may be only on 2 hosts: " + getHostName(0) + " " + getHostName(5) + ";");
  }

  @Test
  void aRemovalAwaitsSilentMembersIfOnlyTheRemovedHostReportsTheObject() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0);
    Map<Integer, HostStatus> statuses = createStatuses();
    statuses.keySet().removeAll(List.of(getHost(1), getHost(2), getHost(3)));

    assertThat(formatRemovalBlockers(statuses)).contains("do not answer, on 3 hosts");
  }

  @Test
  void membersWithoutAHistoryDelayARemovalOnlyIfAnotherHostKeepsOne() {
    for (int domain = 1; domain < 4; domain++) {
      copiesByHost.put(getHost(domain), ReplicaStatus.newBuilder().setServing(true).build());
    }
    Map<Integer, HostStatus> statuses = createStatuses();
    statuses.keySet().removeAll(List.of(getHost(0), getHost(6)));
    assertThat(formatRemovalBlockers(statuses)).isEmpty();

    setState(CHANGE_HISTORY_STATE_COMPLETE, 4);
    assertThat(formatRemovalBlockers(createStatuses())).isEmpty();

    setState(CHANGE_HISTORY_STATE_COMPLETE, 0);
    assertThat(formatRemovalBlockers(createStatuses()))
        .contains("may be only on 1 hosts: " + getHostName(0));
  }

  @Test
  void aRemovalAwaitsASilentHostWhileEveryHistoryHasAGap() {
    setState(CHANGE_HISTORY_STATE_UNAVAILABLE, 1, 2, 3);
    Map<Integer, HostStatus> statuses = createStatuses();
    statuses.remove(getHost(0));

    assertThat(formatRemovalBlockers(statuses)).as("removal blockers").contains("has a gap");
  }

  /** The complete holders can be hostile, and a correct one pauses while its disk lacks space. */
  @Test
  void stalledHoldersAreAwaitedWhileOnlyFDomainsAreComplete() {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1);
    setState(CHANGE_HISTORY_STATE_COPYING, 2, 3);
    listAwaitedHosts(Duration.ZERO);

    assertThat(listAwaitedHosts(Duration.ofSeconds(61))).hasSize(2);
    assertThat(listAwaitedHosts(Duration.ofDays(30))).hasSize(2);
  }

  @Test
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

  /** A command requires f + 1 complete domains, and readiness one. */
  private void allowIgnoringLateHolders(boolean isReadiness) {
    setState(CHANGE_HISTORY_STATE_COMPLETE, 0, 1);
    if (isReadiness) {
      wait = ChangeHistoryWait.createForReadiness();
    } else {
      setState(CHANGE_HISTORY_STATE_COMPLETE, 4);
    }
  }

  /** Every host answers. */
  private Map<Integer, HostStatus> createStatuses() {
    Map<Integer, HostStatus> statuses = new HashMap<>();
    for (int host = 0; host < roster.getHostCount(); host++) {
      statuses.put(host, HostStatus.getDefaultInstance());
    }
    copiesByHost.forEach(
        (host, copy) -> statuses.put(host, HostStatus.newBuilder().addReplicas(copy).build()));
    return statuses;
  }

  /** Domains 0 to 3 have the members of object 0, and the one of domain 0 is removed. */
  private String formatRemovalBlockers(Map<Integer, HostStatus> statuses) {
    View.Builder view = View.newBuilder();
    for (int domain = 0; domain < 4; domain++) {
      view.addMembersBuilder().setHost(getHost(domain));
    }
    return String.join(
        "; ",
        new ChangeHistoryCheck(object -> object == 0)
            .listRemovalBlockers(
                roster,
                List.of(view.build()),
                GlobalState.newBuilder().addLearners(learners).build(),
                statuses,
                host -> host == getHost(0)));
  }

  private String getHostName(int domain) {
    return roster.getHost(getHost(domain)).getName();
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
