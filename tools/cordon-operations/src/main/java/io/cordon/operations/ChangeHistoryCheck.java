package io.cordon.operations;

import static io.cordon.protocol.proto.ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE;
import static io.cordon.protocol.proto.ChangeHistoryState.CHANGE_HISTORY_STATE_UNSPECIFIED;
import static java.util.Objects.requireNonNull;

import io.cordon.protocol.ChangeHistoryWait;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies one {@link ChangeHistoryWait} to the statuses that a command polls. */
public final class ChangeHistoryCheck {
  private static final int MAX_NAMED_HOSTS = 20;

  /** The shards that block a command for one reason, and the hosts that cause it. */
  private record Blocker(String reason, SortedSet<Integer> shards, SortedSet<Integer> hosts) {
    String formatMessage(Roster roster, List<View> views) {
      ObjectSet objects = collectObjects(views, shards);
      return "the change history of %d objects, such as object %d, %s %d hosts: %s"
          .formatted(
              objects.getObjectCount(),
              objects.getFirstObject(),
              reason,
              hosts.size(),
              formatNames(roster, hosts));
    }
  }

  private final ChangeHistoryWait wait = new ChangeHistoryWait();
  private final IntPredicate isCheckedObject;

  /** A shard is checked if {@code isCheckedObject} matches one of its objects. */
  public ChangeHistoryCheck(IntPredicate isCheckedObject) {
    this.isCheckedObject = isCheckedObject;
  }

  /** As the other {@code listBlockers}, while no host is leaving. */
  public List<String> listBlockers(
      Roster roster, List<View> views, Map<Integer, HostStatus> statuses, IntPredicate isIgnored) {
    return listBlockers(roster, views, statuses, isIgnored, /* isLeaving= */ _ -> false);
  }

  /**
   * Returns nothing if the history is stored without the hosts that match {@code isIgnored} or
   * {@code isLeaving}. Each host that answers and is not ignored must have denied each gap.
   */
  public List<String> listBlockers(
      Roster roster,
      List<View> views,
      Map<Integer, HostStatus> statuses,
      IntPredicate isIgnored,
      IntPredicate isLeaving) {
    Blocker copying =
        findCopyingHosts(
            roster,
            groupCopies(views, statuses, isLeaving.or(isIgnored).negate()),
            host ->
                roster.isActiveHost(host) && statuses.containsKey(host) && !isIgnored.test(host));
    return copying.shards.isEmpty()
        ? List.of()
        : List.of(
            copying.formatMessage(roster, views)
                + "; if one never finishes, skip it with --ignore-host, and keep the disks of all other hosts");
  }

  /**
   * Returns nothing if the removal of the hosts that match {@code isRemoved} loses no block. A
   * removal is final, so without a correct complete copy it also awaits gaps and silent hosts.
   */
  public List<String> listRemovalBlockers(
      Roster roster,
      List<View> views,
      GlobalState globalState,
      Map<Integer, HostStatus> statuses,
      IntPredicate isRemoved) {
    if (statuses.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .noneMatch(ChangeHistoryCheck::hasHistory)) {
      return List.of();
    }
    SortedMap<Integer, Map<Integer, ReplicaStatus>> copiesByShard =
        groupCopies(views, statuses, isRemoved.negate());
    Map<Integer, Map<Integer, ReplicaStatus>> removedCopies =
        groupCopies(views, statuses, isRemoved);
    removedCopies.keySet().forEach(shard -> copiesByShard.putIfAbsent(shard, Map.of()));
    Blocker copying = findCopyingHosts(roster, copiesByShard, /* isGapSource= */ _ -> false);
    copiesByShard.values().removeIf(copies -> ChangeHistoryWait.hasCorrectCopy(roster, copies));

    List<Integer> silentHosts = listActiveHosts(roster, host -> !statuses.containsKey(host));
    List<Integer> removedHosts = listActiveHosts(roster, isRemoved);
    Blocker silent =
        createBlocker(
            "may be incomplete on members or learners that do not answer, on",
            copiesByShard,
            (shard, _) ->
                streamHolderHosts(views.get(shard), Views.getLearners(globalState, shard))
                    .filter(host -> silentHosts.contains(host) && !isRemoved.test(host))
                    .toList());
    Blocker gaps =
        createBlocker(
            "has a gap, whose blocks may be only on",
            copiesByShard,
            (shard, copies) ->
                listGapSources(
                    copies.values(),
                    silentHosts,
                    removedHosts,
                    removedCopies.getOrDefault(shard, Map.of())));

    List<String> messages = new ArrayList<>();
    SortedSet<Integer> shards = new TreeSet<>();
    for (Blocker blocker : List.of(copying, silent, gaps)) {
      if (!blocker.shards.isEmpty()) {
        shards.addAll(blocker.shards);
        messages.add(blocker.formatMessage(roster, views));
      }
    }
    if (!messages.isEmpty()) {
      messages.add(
          "a removed host may have the only copy of some changes, so try again when those hosts answer and the history is complete, or accept the loss with change prepare --allow-loss "
              + collectObjects(views, shards));
    }
    return messages;
  }

  private static ObjectSet collectObjects(List<View> views, Set<Integer> shards) {
    BitSet objects = new BitSet();
    shards.forEach(shard -> objects.or(Views.getObjects(views.get(shard)).toBits()));
    return ObjectSet.ofBits(objects);
  }

  /** Either a holder or the source of its gap can be hostile, so the blocker names both. */
  private Blocker findCopyingHosts(
      Roster roster,
      Map<Integer, Map<Integer, ReplicaStatus>> copiesByShard,
      IntPredicate isGapSource) {
    long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    SortedSet<Integer> sources = new TreeSet<>();
    Blocker blocker =
        createBlocker(
            "is being copied to",
            copiesByShard,
            (shard, reports) -> {
              Map<Integer, ReplicaStatus> copies = new HashMap<>(reports);
              copies.replaceAll((_, copy) -> ChangeHistoryWait.retainGapSources(copy, isGapSource));
              List<Integer> hosts = wait.listAwaitedHosts(roster, shard, copies, nowMs);
              hosts.forEach(
                  host -> sources.addAll(requireNonNull(copies.get(host)).getGapSourceHostsList()));
              return hosts;
            });
    return sources.isEmpty()
        ? blocker
        : new Blocker(
            "has a gap that hosts %s have not denied, and %s"
                .formatted(formatNames(roster, sources), blocker.reason),
            blocker.shards,
            blocker.hosts);
  }

  private static String formatNames(Roster roster, SortedSet<Integer> hosts) {
    return hosts.stream()
        .limit(MAX_NAMED_HOSTS)
        .map(host -> roster.getHost(host).getName())
        .collect(Collectors.joining(" "));
  }

  /** Returns the hosts of a shard's members, learners and successors. */
  private static Stream<Integer> streamHolderHosts(View view, ShardLearners learners) {
    return Stream.of(
            view.getMembersList().stream().map(Member::getHost).toList(),
            learners.getCompleteHostsList(),
            learners.getIncompleteHostsList(),
            learners.getSuccessorHostsList())
        .flatMap(List::stream);
  }

  /**
   * Returns the hosts that may have blocks that the remaining {@code copies} lack. Any removed host
   * can fill a gap, because a former holder reports no copy, and no report says which hosts have
   * denied a block. The blocks of a silent host that stays can name those of a removed host.
   */
  private static List<Integer> listGapSources(
      Collection<ReplicaStatus> copies,
      List<Integer> silentHosts,
      List<Integer> removedHosts,
      Map<Integer, ReplicaStatus> removedCopiesByHost) {
    boolean hasGap = hasState(copies, CHANGE_HISTORY_STATE_UNAVAILABLE);
    if (!hasGap && !hasState(copies, CHANGE_HISTORY_STATE_UNSPECIFIED)) {
      return List.of();
    }
    List<Integer> hosts = new ArrayList<>(silentHosts);
    for (int host : removedHosts) {
      if (hasGap
          || (removedCopiesByHost.get(host) instanceof ReplicaStatus copy && hasHistory(copy))) {
        hosts.add(host);
      }
    }
    return hosts;
  }

  private static List<Integer> listActiveHosts(Roster roster, IntPredicate filter) {
    return IntStream.range(0, roster.getHostCount())
        .filter(roster::isActiveHost)
        .filter(filter)
        .boxed()
        .toList();
  }

  /** A serving copy reports no history only with {@code change_history_hours: 0}. */
  private static boolean hasHistory(ReplicaStatus copy) {
    return copy.getChangeHistory() != CHANGE_HISTORY_STATE_UNSPECIFIED;
  }

  private static boolean hasState(Collection<ReplicaStatus> copies, ChangeHistoryState state) {
    return copies.stream().anyMatch(copy -> copy.getChangeHistory() == state);
  }

  /** Returns the reports of the hosts that match {@code isIncluded}, by shard and host. */
  private SortedMap<Integer, Map<Integer, ReplicaStatus>> groupCopies(
      List<View> views, Map<Integer, HostStatus> statuses, IntPredicate isIncluded) {
    // Hostile hosts can report shards that do not exist.
    Set<Integer> checkedShards =
        views.stream()
            .filter(view -> Views.getObjects(view).streamObjects().anyMatch(isCheckedObject))
            .map(View::getShard)
            .collect(Collectors.toSet());
    SortedMap<Integer, Map<Integer, ReplicaStatus>> copiesByShard = new TreeMap<>();
    statuses.forEach(
        (host, status) -> {
          for (ReplicaStatus copy : status.getReplicasList()) {
            if (isIncluded.test(host)
                && checkedShards.contains(copy.getShard())
                && (hasHistory(copy) || copy.getServing())) {
              copiesByShard.computeIfAbsent(copy.getShard(), _ -> new HashMap<>()).put(host, copy);
            }
          }
        });
    return copiesByShard;
  }

  private static Blocker createBlocker(
      String reason,
      Map<Integer, Map<Integer, ReplicaStatus>> copiesByShard,
      BiFunction<Integer, Map<Integer, ReplicaStatus>, List<Integer>> listHosts) {
    Blocker blocker = new Blocker(reason, new TreeSet<>(), new TreeSet<>());
    copiesByShard.forEach(
        (shard, copies) -> {
          for (int host : listHosts.apply(shard, copies)) {
            blocker.shards.add(shard);
            blocker.hosts.add(host);
          }
        });
    return blocker;
  }
}
