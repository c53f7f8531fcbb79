package io.cordon.operations.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.View;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.GenesisBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * Four domains of four hosts, of which the first three are standbys and the first is the validator.
 */
class DrainCheckTest {
  private final Roster roster =
      new Roster(
          GenesisBuilder.buildGenesis(ClusterSpec.createLoopback(4, 4, 1, List.of(4), 1))
              .genesis()
              .getMembership());
  private final Map<Integer, HostStatus> statuses = new HashMap<>();
  private final View.Builder view = View.newBuilder();

  DrainCheckTest() {
    for (int host = 0; host < roster.getHostCount(); host++) {
      statuses.put(
          host, HostStatus.newBuilder().setRecovered(true).setValidator(host % 4 == 0).build());
    }
  }

  @Test
  void aHostIsSafeOnlyWithoutMembersAndWithoutTheValidatorRole() {
    assertThat(listBlockers(3)).isEmpty();
    view.addMembersBuilder().setHost(3);
    assertThat(listBlockers(3)).contains("1 replicas on d00-h03");
    assertThat(listBlockers(1)).isEmpty();
    assertThat(listBlockers(0)).contains("validator role");
  }

  @Test
  void aStandbyThatHasNotRecoveredOrIsDrainingDoesNotCount() {
    assertThat(listBlockers(1, 2)).contains("drain these hosts too: d00-h00 d00-h03");
    statuses.put(2, HostStatus.getDefaultInstance());
    assertThat(listBlockers(1)).contains("no majority");
  }

  @Test
  void aWholeDomainIsSafeOnlyWhileAQuorumOfOthersRuns() {
    assertThat(listBlockers(0, 1, 2, 3)).isEmpty();
    statuses.remove(4);
    assertThat(listBlockers(0, 1, 2, 3))
        .contains("2 domains would keep running, and the log needs 3");
  }

  @Test
  void onlyBlockersThatNoReadyHostRemovesArePermanent() {
    statuses.clear();
    assertThat(listPermanentBlockers(0)).isEmpty();
    assertThat(listPermanentBlockers(0, 1)).contains("set_standbys", "too: d00-h02 d00-h03");
    assertThat(listPermanentBlockers(0, 1, 2, 3)).isEmpty();
    assertThat(listPermanentBlockers(0, 1, 2, 3, 4, 5, 6, 7)).contains("the log needs 3");

    List.of(0, 4, 8).forEach(host -> view.addMembersBuilder().setHost(host));
    assertThat(listPermanentBlockers(0, 1, 2, 3)).isEmpty();
    view.addMembersBuilder().setHost(12);
    assertThat(listPermanentBlockers(0)).isEmpty();
    assertThat(listPermanentBlockers(0, 1, 2, 3)).contains("1 replicas on d00-h00 have no spare");
  }

  @Test
  void aDownHostWithoutMembersDoesNotBlockTheRestOfItsDomain() {
    List<Integer> hosts = List.of(0, 1, 3);
    GlobalState globalState =
        GlobalState.newBuilder().addAllDrainingHosts(hosts).addDownHosts(2).build();
    Supplier<DrainCheck> check =
        () -> new DrainCheck(roster, globalState, List.of(view.build()), statuses);
    assertThat(check.get().listPermanentBlockers(hosts)).as("while it answers").isNotEmpty();

    statuses.remove(2);
    assertThat(check.get().listPermanentBlockers(hosts)).isEmpty();
    assertThat(check.get().listBlockers(0)).isEmpty();

    view.addMembersBuilder().setHost(2);
    assertThat(check.get().listBlockers(0)).singleElement().asString().contains("too: d00-h02");
  }

  private String listPermanentBlockers(Integer... hosts) {
    return String.join(
        "; ",
        new DrainCheck(roster, GlobalState.getDefaultInstance(), List.of(view.build()), statuses)
            .listPermanentBlockers(List.of(hosts)));
  }

  /** Returns the blockers of the first of {@code drainingHosts}. */
  private String listBlockers(Integer... drainingHosts) {
    GlobalState globalState =
        GlobalState.newBuilder().addAllDrainingHosts(List.of(drainingHosts)).build();
    return String.join(
        "; ",
        new DrainCheck(roster, globalState, List.of(view.build()), statuses)
            .listBlockers(drainingHosts[0]));
  }
}
