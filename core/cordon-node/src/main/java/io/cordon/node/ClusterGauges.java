package io.cordon.node;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Metrics;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Publishes a host's copy of the cluster state as metrics. */
final class ClusterGauges {
  private ClusterGauges() {}

  static void registerGauges(
      HostContext context, LocalClusterState clusterState, FeedSubscriber feed, Standby standby) {
    Metrics metrics = context.environment().getMetrics();
    int objectCount = context.cluster().getObjectCount();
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
        () -> clusterState.getGlobalState().getFrozenObjectsCount());
    metrics.registerGauge(
        "purgatory_hosts",
        "Hosts in purgatory.",
        () -> clusterState.getGlobalState().getPurgatoryCount());
    metrics.registerGauge(
        "degraded_objects",
        "Objects with fewer members than configured.",
        () ->
            countViews(clusterState, objectCount, v -> v.getMembersCount() < v.getReplicaCount()));
    metrics.registerGauge(
        "underreplicated_objects",
        "Objects with fewer than f + 2 complete copies, although their copy count is at least that.",
        () -> countUnderreplicatedObjects(context.cluster().getParameters(), clusterState));
    metrics.registerGauge(
        "growing_objects",
        "Objects that have not reached the size of set_replicas yet; 0 unless this host is a validator.",
        () -> countGrowingObjects(clusterState, standby));
    metrics.registerGauge(
        "objects_without_quorum",
        "Objects that refuse requests because they have fewer than q members.",
        () ->
            countViews(
                clusterState,
                objectCount,
                v -> clusterState.isInitialized() && !Views.hasQuorum(v)));
  }

  static long countExcluded(Roster roster) {
    return roster.getMembership().getDomainsList().stream()
        .filter(domain -> domain.hasExclusion() && !domain.getRemoved())
        .count();
  }

  static long countUnderreplicatedObjects(Parameters parameters, LocalClusterState clusterState) {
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
        .count();
  }

  private static long countGrowingObjects(LocalClusterState clusterState, Standby standby) {
    return standby.listGroupTransitions().stream()
        .filter(
            group ->
                group.getTargetCount()
                    > clusterState.getGroup(group.getObject()).getView().getReplicaCount())
        .count();
  }

  private static long countViews(
      LocalClusterState clusterState, int objectCount, Predicate<View> predicate) {
    return IntStream.range(0, objectCount)
        .filter(object -> predicate.test(clusterState.getGroup(object).getView()))
        .count();
  }
}
