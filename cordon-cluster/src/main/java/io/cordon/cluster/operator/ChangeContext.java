package io.cordon.cluster.operator;

import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Standing;
import io.cordon.protocol.proto.View;
import java.util.List;

/**
 * All of the cluster state that decides whether an operator change is refused. Tools build it from
 * a certified state, and so make the same checks as the log.
 *
 * @param clientOverrides the clients that differ from the genesis file
 * @param runningDomains the active domains that send blocks
 */
public record ChangeContext(
    Roster roster,
    Standing standing,
    List<Client> clientOverrides,
    List<ObjectStatus> objects,
    List<Integer> runningDomains) {
  /**
   * One object's members, ordered height, certified height (0 if unknown) and the group size that
   * operators asked for.
   */
  public record ObjectStatus(View view, long height, long certifiedHeight, int targetCount) {}

  static ChangeContext createContext(ClusterState state) {
    long minHeardMs = state.getActiveMs() - state.timeouts.maxLagMs;
    return new ChangeContext(
        state.roster,
        state.buildStanding(),
        state.configs.getCurrent().getClientOverridesList(),
        state.groups.stream().map(ChangeContext::createStatus).toList(),
        state.roster.getActiveDomains().stream()
            .filter(domain -> state.domains.get(domain).getLastHeardMs() >= minHeardMs)
            .toList());
  }

  /** Throws the error with which the log would refuse the actions of {@code change}. */
  public void validateChange(OperatorChange change) throws InvalidMessageException {
    OperatorPlan.createPlan(this, change);
  }

  /** The commit may have removed members that its view still lists. */
  private static ObjectStatus createStatus(GroupState group) {
    View.Builder view = group.getView().toBuilder().clearMembers();
    group.members.forEach(member -> view.addMembers(member.member));
    return new ObjectStatus(
        view.build(),
        group.chain.getHeight(),
        group.checkpoints.getLatestHeight(),
        group.placement.getTargetCount());
  }
}
