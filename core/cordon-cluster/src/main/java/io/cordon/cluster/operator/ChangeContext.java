package io.cordon.cluster.operator;

import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.OrderedBatch;
import io.cordon.protocol.ClientActions;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.GroupTransition;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.RedundancyLoss;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * All of the cluster state that decides whether an operator change is refused. Tools build it from
 * a certified state, and so make the same checks as the log.
 *
 * @param runningDomains the active domains that send blocks
 * @param quorumEndsEpochs see {@link EpochTransition#requiresQuorum}
 */
public record ChangeContext(
    Parameters parameters,
    Roster roster,
    GlobalState globalState,
    ClientStatus clients,
    List<ShardStatus> shards,
    List<Integer> runningDomains,
    boolean quorumEndsEpochs,
    int maxShardCount) {
  /**
   * One shard's members, ordered height, certified height (0 if unknown), the group size that
   * operators asked for, and the hosts of the members that have left since the settled checkpoint's
   * view.
   *
   * @param minRestoreHeight the lowest {@code expected_height} that a restore may have
   * @param unsettledLoss of the changes since the settled checkpoint was ordered
   */
  public record ShardStatus(
      View view,
      long height,
      long minRestoreHeight,
      long certifiedHeight,
      int targetCount,
      List<Integer> formerHosts,
      RedundancyLoss unsettledLoss) {}

  /**
   * The clients at {@code logTimeMs}. The overrides are those that differ from the genesis file.
   */
  public record ClientStatus(List<Client> genesisClients, List<Client> overrides, long logTimeMs) {}

  static ChangeContext createContext(ClusterState state) {
    long minHeardMs = state.getActiveMs() - state.timeouts.maxLagMs;
    return new ChangeContext(
        state.cluster.getParameters(),
        state.roster,
        state.buildCertifiedGlobalState(),
        new ClientStatus(
            state.cluster.getGenesis().getClientsList(),
            state.configs.getCurrent().getClientOverridesList(),
            state.getLogTimeMs()),
        state.groups.stream().map(group -> createStatus(state, group)).toList(),
        state.roster.getActiveDomains().stream()
            .filter(domain -> state.domains.get(domain).getLastHeardMs() >= minHeardMs)
            .toList(),
        EpochTransition.requiresQuorum(state.cluster, state.roster),
        InitialShard.getMaxShardCount(state.cluster.getGenesis()));
  }

  /** Returns what tools cannot derive from a certified state. Steady groups are omitted. */
  public static List<GroupTransition> listGroupTransitions(ClusterState state) {
    List<GroupTransition> transitions = new ArrayList<>();
    for (GroupState group : state.groups) {
      GroupTransition.Builder transition =
          GroupTransition.newBuilder()
              .setShard(group.shard)
              .setTargetCount(group.placement.getTargetCount())
              .addAllFormerHosts(listFormerHosts(group));
      RedundancyLoss loss = group.getUnsettledLoss();
      if (!loss.equals(RedundancyLoss.getDefaultInstance())) {
        transition.setUnsettledLoss(loss);
      }
      if (transition.hasUnsettledLoss()
          || transition.getFormerHostsCount() > 0
          || transition.getTargetCount() != group.getView().getReplicaCount()) {
        transitions.add(transition.build());
      }
    }
    return transitions;
  }

  /**
   * Throws the error with which the newest protocol version refuses the actions of {@code change}.
   */
  public void validateChange(OperatorChange change) throws InvalidMessageException {
    RemovalChecks.validateRemovals(this, change, OperatorPlan.createPlan(this, change));
  }

  /** Returns whether {@code change} must wait for a checkpoint that follows an earlier change. */
  public boolean requiresCheckpoint(OperatorChange change) throws InvalidMessageException {
    OperatorPlan plan = OperatorPlan.createPlan(this, change);
    RedundancyLoss loss =
        new RemovalBudget(roster, new Roster(plan.membership.build())).computeLoss();
    return RemovalChecks.listProtectedShards(this, change, plan).stream()
        .anyMatch(status -> RemovalBudget.requiresCheckpoint(loss, status.unsettledLoss()));
  }

  /** Returns the shard that has {@code object}, or nothing if there is no such object. */
  public OptionalInt findShardOf(int object) {
    return IntStream.range(0, shards.size())
        .filter(shard -> Views.getObjects(shards.get(shard).view()).contains(object))
        .findFirst();
  }

  ShardStatus getShardOf(int object) throws InvalidMessageException {
    return shards.get(
        findShardOf(object)
            .orElseThrow(() -> new InvalidMessageException("object %d does not exist", object)));
  }

  /** Returns the shards of which {@code change} accepts the loss of every object. */
  public Set<Integer> findAllowedLossShards(OperatorChange change) {
    Set<Integer> objects = Set.copyOf(change.getAllowLossOfObjectsList());
    return shards.stream()
        .map(ShardStatus::view)
        .filter(view -> Views.getObjects(view).streamObjects().allMatch(objects::contains))
        .map(View::getShard)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the membership after {@code change}. */
  public Roster planRoster(OperatorChange change) throws InvalidMessageException {
    return new Roster(OperatorPlan.createPlan(this, change).membership.build());
  }

  /** Checks the client actions of {@code parts} in succession. The log does not call this. */
  public void validateClientParts(List<OperatorChange> parts) throws InvalidMessageException {
    ClientPlan plan = new ClientPlan(this);
    for (OperatorChange part : parts) {
      for (OperatorAction action : part.getActionsList()) {
        if (ClientActions.findClient(action).isPresent()) {
          plan.applyAction(action);
        }
      }
    }
  }

  public void validateRegistrarActions(List<OperatorAction> actions)
      throws InvalidMessageException {
    new ClientPlan(this).applyRegistrarActions(actions);
  }

  /** Returns the result of {@code change} under the active protocol version. */
  OperatorPlan createPlan(OperatorChange change) throws InvalidMessageException {
    OperatorPlan plan = OperatorPlan.createPlan(this, change);
    if (ProtocolFeature.REMOVAL_CHECKS.isEnabled(globalState)) {
      RemovalChecks.validateRemovals(this, change, plan);
    }
    return plan;
  }

  /** The commit may have removed members that its view still lists. */
  private static ShardStatus createStatus(ClusterState state, GroupState group) {
    View.Builder view = group.getView().toBuilder().clearMembers();
    group.members.forEach(member -> view.addMembers(member.member));
    return new ShardStatus(
        view.build(),
        group.chain.getHeight(),
        findMinRestoreHeight(state, group),
        group.checkpoints.getLatestHeight(),
        group.placement.getTargetCount(),
        listFormerHosts(group),
        group.getUnsettledLoss());
  }

  /** One member can have markers ordered without a quorum, and they hold no request. */
  private static long findMinRestoreHeight(ClusterState state, GroupState group) {
    long height = group.chain.getHeight();
    while (state.isEnabled(ProtocolFeature.RESTORE_HEIGHTS)
        && group.chain.findByHeight(height) instanceof OrderedBatch batch
        && !batch.getEntry().getMarkedHeaderDigest().isEmpty()) {
      height--;
    }
    return height;
  }

  private static List<Integer> listFormerHosts(GroupState group) {
    return group.formerMembers.stream()
        .filter(former -> former.getView() >= group.checkpoints.getSettled().getView())
        .map(former -> former.getMember().getHost())
        .toList();
  }
}
