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

  /** For each domain, its reports by object. */
  private final List<Map<Integer, GroupTransition>> domainReports;

  /** {@code validators} has at most one status for each domain. */
  public GroupTransitions(Roster roster, List<HostStatus> validators) {
    this.roster = roster;
    domainReports = validators.stream().map(GroupTransitions::indexByObject).toList();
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

  public List<Integer> listFormerHosts(int object) {
    return listConfirmedIndexes(object, GroupTransition::getFormerHostsList, roster::isKnownHost);
  }

  public RedundancyLoss getUnsettledLoss(int object) {
    long increaseCount =
        streamReports(object)
            .filter(report -> report.getUnsettledLoss().getMaxFaultyIncreased())
            .count();
    return RedundancyLoss.newBuilder()
        .addAllDomains(
            listConfirmedIndexes(
                object,
                report -> report.getUnsettledLoss().getDomainsList(),
                roster::isKnownDomain))
        .setMaxFaultyIncreased(increaseCount > roster.getMaxFaulty())
        .build();
  }

  private List<Integer> listConfirmedIndexes(
      int object, Function<GroupTransition, List<Integer>> field, Predicate<Integer> isKnown) {
    Map<Integer, Long> countsByIndex =
        streamReports(object)
            .flatMap(report -> field.apply(report).stream().filter(isKnown).distinct())
            .collect(Collectors.groupingBy(index -> index, Collectors.counting()));
    return countsByIndex.entrySet().stream()
        .filter(entry -> entry.getValue() > roster.getMaxFaulty())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Stream<GroupTransition> streamReports(int object) {
    return domainReports.stream().flatMap(reports -> Stream.ofNullable(reports.get(object)));
  }

  private static Map<Integer, GroupTransition> indexByObject(HostStatus status) {
    return status.getGroupTransitionsList().stream()
        .collect(
            Collectors.toMap(GroupTransition::getShard, report -> report, (first, _) -> first));
  }
}
