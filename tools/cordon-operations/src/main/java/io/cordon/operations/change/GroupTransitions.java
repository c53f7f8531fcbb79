package io.cordon.operations.change;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GroupTransition;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.RedundancyLoss;
import io.cordon.protocol.proto.View;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The validators' uncertified reports about groups. A value counts if f + 1 domains report it. */
public final class GroupTransitions {
  private final Roster roster;

  /** For each domain, its reports by shard. */
  private final List<Map<Integer, GroupTransition>> domainReports;

  /** {@code validators} has at most one status for each domain. */
  public GroupTransitions(Roster roster, List<HostStatus> validators) {
    this.roster = roster;
    domainReports = validators.stream().map(GroupTransitions::indexByShard).toList();
  }

  public int getTargetCount(View view) {
    return streamReports(view.getShard())
        .map(GroupTransition::getTargetCount)
        .filter(targetCount -> targetCount > view.getReplicaCount())
        .sorted(Comparator.reverseOrder())
        .skip(roster.getMaxFaulty())
        .findFirst()
        .orElse(view.getReplicaCount());
  }

  public List<Integer> listFormerHosts(int shard) {
    return listConfirmedIndexes(shard, GroupTransition::getFormerHostsList, roster::isKnownHost);
  }

  public RedundancyLoss getUnsettledLoss(int shard) {
    long increaseCount =
        streamReports(shard)
            .filter(report -> report.getUnsettledLoss().getMaxFaultyIncreased())
            .count();
    return RedundancyLoss.newBuilder()
        .addAllDomains(
            listConfirmedIndexes(
                shard, report -> report.getUnsettledLoss().getDomainsList(), roster::isKnownDomain))
        .setMaxFaultyIncreased(increaseCount > roster.getMaxFaulty())
        .build();
  }

  private List<Integer> listConfirmedIndexes(
      int shard, Function<GroupTransition, List<Integer>> field, Predicate<Integer> isKnown) {
    Map<Integer, Long> countsByIndex =
        streamReports(shard)
            .flatMap(report -> field.apply(report).stream().filter(isKnown).distinct())
            .collect(Collectors.groupingBy(index -> index, Collectors.counting()));
    return countsByIndex.entrySet().stream()
        .filter(entry -> entry.getValue() > roster.getMaxFaulty())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Stream<GroupTransition> streamReports(int shard) {
    return domainReports.stream().flatMap(reports -> Stream.ofNullable(reports.get(shard)));
  }

  private static Map<Integer, GroupTransition> indexByShard(HostStatus status) {
    return status.getGroupTransitionsList().stream()
        .collect(
            Collectors.toMap(GroupTransition::getShard, report -> report, (first, _) -> first));
  }
}
