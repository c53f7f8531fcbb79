package io.cordon.operations.change;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.cluster.operator.ChangeContext;
import io.cordon.cluster.operator.ChangeContext.ShardStatus;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.RedundancyLoss;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The view lists four members, and the change removes the host of the first. */
class RunningCopyChecksTest {
  private final TestCluster cluster =
      TestCluster.newBuilder().setDomains(4, 2).setObjects(1, 4).build();
  private Roster roster = cluster.getIdentity().getGenesisRoster();
  private final View view = createView();
  private final Map<Integer, HostStatus> statuses = new HashMap<>();
  private final OperatorChange.Builder change = OperatorChange.newBuilder();

  @BeforeEach
  void prepareRemoval() {
    roster
        .getActiveDomains()
        .forEach(
            domain ->
                statuses.put(
                    roster.getStandbys(domain).getFirst(), HostStatus.getDefaultInstance()));
    change
        .addActionsBuilder()
        .setRemoveHost(roster.getHost(view.getMembers(0).getHost()).getName());
    for (Member member : view.getMembersList()) {
      ReplicaStatus.Builder replica =
          ReplicaStatus.newBuilder().setReplicaId(member.getReplicaId());
      statuses.put(member.getHost(), HostStatus.newBuilder().addReplicas(replica).build());
    }
  }

  @Test
  void theLastRunningCopyIsRemovedOnlyIfOperatorsAcceptItsLoss() {
    view.getMembersList().subList(1, 4).forEach(member -> statuses.remove(member.getHost()));

    assertThatThrownBy(this::validateChange)
        .hasMessageStartingWith("0 remaining members of object 0");
    change.addAllowLossOfObjects(0);
    assertThatCode(this::validateChange).doesNotThrowAnyException();
  }

  @Test
  void aHostThatAnswersWithoutItsCopyDoesNotCount() {
    statuses.remove(view.getMembers(1).getHost());
    assertThatCode(this::validateChange).doesNotThrowAnyException();

    statuses.put(view.getMembers(2).getHost(), HostStatus.getDefaultInstance());
    assertThatThrownBy(this::validateChange)
        .hasMessageStartingWith("1 remaining members of object 0");
  }

  @Test
  void noHostIsRemovedWhileTooFewStandbysHaveTheHistory() {
    HostStatus incomplete = HostStatus.newBuilder().setMissingRecordCount(9).build();
    List.of(0, 1)
        .forEach(domain -> statuses.put(roster.getStandbys(domain).getFirst(), incomplete));
    assertThatCode(this::validateChange).doesNotThrowAnyException();
    statuses.put(roster.getStandbys(2).getFirst(), incomplete);
    assertThatThrownBy(this::validateChange).hasMessageContaining("management history");
  }

  @Test
  void aStandbyThatDoesNotAnswerIsNoHolderOfTheHistory() {
    List.of(0, 1).forEach(domain -> statuses.remove(roster.getStandbys(domain).getFirst()));
    assertThatCode(this::validateChange).doesNotThrowAnyException();

    statuses.remove(roster.getStandbys(2).getFirst());
    assertThatThrownBy(this::validateChange).hasMessageContaining("evidence of all exclusions");
  }

  /** The log has reported no host as down, as in the first grace period. */
  @Test
  void hostsThatDoNotAnswerBecomeTheStandbysOfOnlyFDomains() {
    change.clear();
    for (int domain = 0; domain < 2; domain++) {
      int host = roster.getActiveHosts(domain).getLast();
      assertThatCode(this::validateChange).doesNotThrowAnyException();
      change
          .addActionsBuilder()
          .getSetStandbysBuilder()
          .setDomain(roster.getDomain(domain).getName())
          .addHosts(roster.getHost(host).getName());
      assertThatCode(this::validateChange).doesNotThrowAnyException();
      statuses.remove(host);
    }

    assertThatThrownBy(this::validateChange).hasMessageStartingWith("the log would need 3 of 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostsWithUnusableDisksBecomeTheStandbysOfOnlyFDomains(boolean hasFailed) {
    change.clear();
    HostStatus status =
        HostStatus.newBuilder()
            .setLogStorageFailed(hasFailed)
            .setPromotionUnsafe(!hasFailed)
            .build();
    for (int domain = 0; domain < 2; domain++) {
      assertThatCode(this::validateChange).doesNotThrowAnyException();
      int host = roster.getActiveHosts(domain).getLast();
      statuses.put(host, status);
      change
          .addActionsBuilder()
          .getSetStandbysBuilder()
          .setDomain(roster.getDomain(domain).getName())
          .addHosts(roster.getHost(host).getName());
    }

    assertThatThrownBy(this::validateChange)
        .hasMessageStartingWith("the log would need 3 of 4")
        .hasMessageEndingWith(roster.getHost(roster.getActiveHosts(1).getLast()).getName());
  }

  @Test
  void currentStandbysThatAreShortOfSpaceBlockNoChange() {
    statuses.replaceAll((_, status) -> status.toBuilder().setPromotionUnsafe(true).build());

    assertThatCode(this::validateChange).doesNotThrowAnyException();
  }

  @Test
  void standbysThatDoNotAnswerRemainTheOnlyOnesOfOnlyFDomains() {
    Roster genesis = TestCluster.newBuilder().setDomains(4, 3).build().getRoster();
    Membership.Builder membership = genesis.getMembership().toBuilder();
    statuses.clear();
    change.clear();
    for (int domain = 0; domain < 2; domain++) {
      List<Integer> hosts = genesis.getActiveHosts(domain);
      membership.getDomainsBuilder(domain).clearStandbys().addAllStandbys(hosts);
      change
          .addActionsBuilder()
          .getSetStandbysBuilder()
          .setDomain(genesis.getDomain(domain).getName())
          .addHosts(genesis.getHost(hosts.getLast()).getName());
    }
    roster = new Roster(membership.build());
    assertThatThrownBy(this::validateChange).hasMessageStartingWith("the log would need 3 of 4");

    statuses.put(roster.getActiveHosts(0).getLast(), HostStatus.getDefaultInstance());
    assertThatCode(this::validateChange).doesNotThrowAnyException();
  }

  private void validateChange() throws InvalidMessageException {
    ShardStatus object =
        new ShardStatus(
            view, 0, 0, 0, view.getReplicaCount(), List.of(), RedundancyLoss.getDefaultInstance());
    ChangeContext context =
        new ChangeContext(
            Limits.DEFAULT_PARAMETERS,
            roster,
            GlobalState.getDefaultInstance(),
            new ChangeContext.ClientStatus(List.of(), List.of(), 0),
            List.of(object),
            roster.getActiveDomains(),
            /* quorumEndsEpochs= */ true,
            /* maxShardCount= */ 1);
    RunningCopyChecks.validateChange(context, change.build(), statuses);
  }

  private View createView() {
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    List<Integer> hosts =
        roster.getActiveDomains().stream()
            .map(domain -> roster.getActiveHosts(domain).getLast())
            .toList();
    authority.changeView(0, hosts, 1);
    return authority.getView(0);
  }
}
