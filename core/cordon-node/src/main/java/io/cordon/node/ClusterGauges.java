package io.cordon.node;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Metrics;
import java.util.function.Predicate;

/** Publishes a host's copy of the cluster state as metrics. */
final class ClusterGauges {
  private ClusterGauges() {}

  static void registerGauges(
      HostContext context, LocalClusterState clusterState, FeedSubscriber feed, Standby standby) {
    Metrics metrics = context.environment().getMetrics();
    metrics.registerGauge("commit_index", "The last commit applied.", clusterState::getCommitIndex);
    metrics.registerGauge(
        "commit_age_milliseconds",
        "Time since a commit arrived, or since the start.",
        feed::getUpdateAgeMs);
    metrics.registerGauge("epoch", "The current epoch.", () -> clusterState.getRoster().getEpoch());
    metrics.registerGauge(
        "excluded_domains",
        "Domains that are excluded and not removed.",
        () -> countExcluded(clusterState.getRoster()));
    metrics.registerGauge(
        "exclusion_alarm",
        "1 if a corroborated exclusion exceeds the limit on automatic exclusions.",
        () -> clusterState.getGlobalState().getExclusionAlarm() ? 1 : 0);
    metrics.registerGauge(
        "time_unconfirmed",
        "1 while requests are refused until operators confirm the time.",
        () -> clusterState.getGlobalState().getTimeUnconfirmed() ? 1 : 0);
    metrics.registerGauge(
        "frozen_objects",
        "Objects that refuse requests until operators recover or unfreeze them.",
        () ->
            countObjects(
                clusterState,
                view ->
                    FrozenShards.getFreezeId(clusterState.getGlobalState(), view.getShard()) != 0));
    metrics.registerGauge(
        "purgatory_hosts",
        "Hosts in purgatory.",
        () -> clusterState.getGlobalState().getPurgatoryCount());
    SecurityGauges.registerGauges(metrics, clusterState);
    metrics.registerGauge(
        "degraded_objects",
        "Objects with fewer members than configured.",
        () -> countObjects(clusterState, v -> v.getMembersCount() < v.getReplicaCount()));
    metrics.registerGauge(
        "underreplicated_objects",
        "Objects with fewer than f + 2 complete copies, although their copy count is at least that.",
        () -> countUnderreplicatedShards(context.cluster().getParameters(), clusterState));
    metrics.registerGauge(
        "growing_objects",
        "Objects that have not reached the size of set_replicas yet; 0 unless this host is a validator.",
        () -> countGrowingShards(clusterState, standby));
    metrics.registerGauge(
        "objects_without_quorum",
        "Objects that refuse requests because they have fewer than q members.",
        () -> countObjects(clusterState, v -> !Views.hasQuorum(v)));
  }

  static long countExcluded(Roster roster) {
    return roster.getMembership().getDomainsList().stream()
        .filter(domain -> domain.hasExclusion() && !domain.getRemoved())
        .count();
  }

  static long countUnderreplicatedShards(Parameters parameters, LocalClusterState clusterState) {
    if (!ProtocolFeature.LEARNERS.isEnabled(clusterState.getGlobalState())) {
      return 0;
    }
    Roster roster = clusterState.getRoster();
    int requiredCount = Endorsements.getRequiredDomainCount(roster);
    return clusterState.listGroups().stream()
        .filter(
            group ->
                Copies.getCopyCount(parameters, roster, group.getView().getReplicaCount())
                    >= requiredCount)
        .filter(group -> Views.countCompleteCopies(group) < requiredCount)
        .mapToLong(group -> Views.getObjects(group.getView()).getObjectCount())
        .sum();
  }

  private static long countGrowingShards(LocalClusterState clusterState, Standby standby) {
    return standby.listGroupTransitions().stream()
        .filter(
            group ->
                group.getTargetCount()
                    > clusterState.getGroup(group.getShard()).getView().getReplicaCount())
        .mapToLong(
            group ->
                Views.getObjects(clusterState.getGroup(group.getShard()).getView())
                    .getObjectCount())
        .sum();
  }

  private static long countObjects(LocalClusterState clusterState, Predicate<View> predicate) {
    return clusterState.listGroups().stream()
        .map(Group::getView)
        .filter(view -> clusterState.isInitialized() && predicate.test(view))
        .mapToLong(view -> Views.getObjects(view).getObjectCount())
        .sum();
  }
}
