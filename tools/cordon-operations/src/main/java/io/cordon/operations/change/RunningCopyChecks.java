package io.cordon.operations.change;

import io.cordon.backup.NewerCopies;
import io.cordon.cluster.operator.ChangeContext;
import io.cordon.cluster.operator.ChangeContext.ShardStatus;
import io.cordon.operations.ShardNames;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.RestoreObject;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses the removal of a running copy while too few other members answer. The log counts a dead
 * member until its conviction, which after a restart or a stall waits for the grace period.
 */
public final class RunningCopyChecks {
  private RunningCopyChecks() {}

  /** Makes the log's checks first. {@code statuses} has the hosts that answered. */
  public static void validateChange(
      ChangeContext context, OperatorChange change, Map<Integer, HostStatus> statuses)
      throws InvalidMessageException {
    context.validateChange(change);

    validateRestores(context, change, statuses);
    Roster roster = context.planRoster(change);
    validateNewStandbys(context, change, roster, statuses);
    validateHistoryHolders(context.roster(), roster, statuses);
    Set<Integer> waivedShards = context.findAllowedLossShards(change);
    Set<Integer> affectedShards =
        statuses.entrySet().stream()
            .filter(entry -> !roster.isActiveHost(entry.getKey()))
            .flatMap(entry -> entry.getValue().getReplicasList().stream())
            .map(ReplicaStatus::getShard)
            .filter(shard -> !waivedShards.contains(shard))
            .collect(Collectors.toSet());
    for (ShardStatus shard : context.shards()) {
      // Without a quorum, the log's checks pass only if the change restores the shard.
      if (affectedShards.contains(shard.view().getShard()) && Views.hasQuorum(shard.view())) {
        validateRemainingMembers(shard.view(), roster, statuses);
      }
    }
  }

  /**
   * In a grace period the log counts a host as up although it has not started. So this repeats the
   * log's checks, with the silent hosts of each changed list of standbys as down. So are planned
   * standbys whose disks are unusable, because they still send heartbeats.
   */
  private static void validateNewStandbys(
      ChangeContext context,
      OperatorChange change,
      Roster planned,
      Map<Integer, HostStatus> statuses)
      throws InvalidMessageException {
    Roster current = context.roster();
    List<Integer> silentHosts =
        planned.getActiveDomains().stream()
            .filter(domain -> !planned.getStandbys(domain).equals(current.getStandbys(domain)))
            .flatMap(domain -> planned.getStandbys(domain).stream())
            .filter(host -> current.isKnownHost(host) && !statuses.containsKey(host))
            .toList();
    validateWithDownHosts(context, change, silentHosts);

    List<Integer> unusableHosts =
        planned.getActiveDomains().stream()
            .flatMap(domain -> planned.getStandbys(domain).stream())
            .filter(
                host ->
                    statuses.get(host) instanceof HostStatus status
                        && (status.getLogStorageFailed()
                            || (status.getPromotionUnsafe() && !current.isStandby(host))))
            .toList();
    try {
      validateWithDownHosts(
          context, change, Stream.concat(silentHosts.stream(), unusableHosts.stream()).toList());
    } catch (InvalidMessageException e) {
      throw new InvalidMessageException(
          "%s; these standbys count as down, because their disks are full, failing or just replaced: %s",
          String.valueOf(e.getMessage()),
          unusableHosts.stream()
              .map(host -> planned.getHost(host).getName())
              .collect(Collectors.joining(" ")));
    }
  }

  private static void validateWithDownHosts(
      ChangeContext context, OperatorChange change, List<Integer> downHosts)
      throws InvalidMessageException {
    new ChangeContext(
            context.parameters(),
            context.roster(),
            context.globalState().toBuilder().addAllDownHosts(downHosts).build(),
            context.clients(),
            context.shards(),
            context.runningDomains(),
            context.quorumEndsEpochs(),
            context.maxShardCount())
        .validateChange(change);
  }

  /** A holder can return while operators sign a restore. */
  private static void validateRestores(
      ChangeContext context, OperatorChange change, Map<Integer, HostStatus> statuses)
      throws InvalidMessageException {
    for (OperatorAction action : change.getActionsList()) {
      RestoreObject restore = action.getRestoreObject();
      if (restore.hasBackupHeight()) {
        try {
          View view =
              context.shards().get(context.findShardOf(restore.getObject()).orElseThrow()).view();
          NewerCopies.checkNoMember(view);
          NewerCopies.checkNoNewerCopy(context.roster(), statuses, view, restore.getBackupHeight());
        } catch (IOException e) {
          throw new InvalidMessageException(
              "a host has returned since 'cordon restore objects': %s",
              String.valueOf(e.getMessage()));
        }
      }
    }
  }

  /** New standbys copy the history from current and former ones, which may be any removed host. */
  private static void validateHistoryHolders(
      Roster current, Roster planned, Map<Integer, HostStatus> statuses)
      throws InvalidMessageException {
    if (IntStream.range(0, current.getHostCount())
        .filter(current::isActiveHost)
        .allMatch(planned::isActiveHost)) {
      return;
    }
    long holderCount =
        current.getActiveDomains().stream()
            .filter(
                domain ->
                    current.getStandbys(domain).stream()
                        .filter(planned::isActiveHost)
                        .anyMatch(
                            host ->
                                statuses.get(host) instanceof HostStatus status
                                    && status.getMissingRecordCount() == 0))
            .count();
    int requiredCount = Math.min(current.getMaxFaulty(), planned.getMaxFaulty()) + 1;
    if (holderCount < requiredCount) {
      throw new InvalidMessageException(
          "the remaining standbys of %d domains report the whole management history and the evidence of all exclusions, expected at least %d; try again when they have copied them, from a machine that reaches them",
          holderCount, requiredCount);
    }
  }

  /** Any n - q + 1 members include one that stores a given write. */
  private static void validateRemainingMembers(
      View view, Roster roster, Map<Integer, HostStatus> statuses) throws InvalidMessageException {
    long runningCount =
        view.getMembersList().stream()
            .filter(member -> roster.isActiveHost(member.getHost()) && isRunning(member, statuses))
            .count();
    int requiredCount = view.getReplicaCount() - Views.getQuorum(view) + 1;
    if (runningCount < requiredCount) {
      throw new InvalidMessageException(
          "%d remaining members of %s answer, expected at least %d, so a removed host may have its last copy; start the other members, wait for their replacement, or accept its loss with change prepare --allow-loss %s",
          runningCount, ShardNames.describeShard(view), requiredCount, Views.getObjects(view));
    }
  }

  private static boolean isRunning(Member member, Map<Integer, HostStatus> statuses) {
    return statuses.get(member.getHost()) instanceof HostStatus status
        && status.getReplicasList().stream()
            .anyMatch(replica -> replica.getReplicaId() == member.getReplicaId());
  }
}
