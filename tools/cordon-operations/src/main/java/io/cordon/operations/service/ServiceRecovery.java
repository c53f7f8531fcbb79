package io.cordon.operations.service;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.FreezeCoverage;
import io.cordon.client.History;
import io.cordon.client.ReceiptHeights;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.client.UncertifiedOrder;
import io.cordon.client.VerifiedState;
import io.cordon.operations.ShardNames;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Builds the change that discards the heights, without a receipt, at which a service has failed.
 */
public final class ServiceRecovery {
  private static final long TIMEOUT_MS = 10_000;
  private static final long HISTORY_TIMEOUT_MS = 60_000;
  private static final long POLL_INTERVAL_MS = 500;

  private final CordonClient client;
  private final ClientKey key;
  private final Assumption acceptedAssumption;
  private final Consumer<String> progress;
  private final Set<Integer> unreachableHosts = new HashSet<>();

  public ServiceRecovery(
      CordonClient client,
      ClientKey key,
      Assumption acceptedAssumption,
      Consumer<String> progress) {
    this.client = client;
    this.key = key;
    this.acceptedAssumption = acceptedAssumption;
    this.progress = progress;
  }

  /** Fences the failed copies of the whole shards that have {@code objects}. */
  public OperatorChange buildChange(List<Integer> objects)
      throws IOException, InterruptedException {
    VerifiedState state = client.fetchStatus(TIMEOUT_MS);
    OperatorChange.Builder change =
        OperatorChange.newBuilder().setSequence(state.getGlobalState().getOperatorSequence());
    for (View view : objects.stream().map(state::getViewOfObject).distinct().toList()) {
      long freezeId = FrozenShards.getFreezeId(state.getGlobalState(), view.getShard());
      change
          .addActionsBuilder()
          .setAbandonHeights(
              freezeId == 0 ? prepareAbandonment(view) : prepareFrozenAbandonment(view, freezeId));
    }
    return change.build();
  }

  /** The first query fences the copies. A later one shows that their fences are durable. */
  private AbandonHeights prepareAbandonment(View view) throws IOException, InterruptedException {
    int shard = view.getShard();
    Map<Integer, HostStatus> reachableHosts = client.queryHosts(TIMEOUT_MS);
    List<Integer> hosts = listHolders(reachableHosts, shard);
    if (queryCopies(shard, hosts).isEmpty()) {
      throw new IOException(
          "no host with a copy of " + ShardNames.describeShard(view) + " answered");
    }

    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    while (true) {
      Thread.sleep(POLL_INTERVAL_MS);
      History history = client.fetchHistory(HISTORY_TIMEOUT_MS);
      Map<Integer, HostStatus> statuses = queryCopies(shard, hosts);
      UncertifiedOrder order =
          UncertifiedOrder.verifyOrder(history.state().getHead(shard), history.records(), statuses);

      List<String> unfencedHosts =
          order.listPossibleSigners().stream()
              .filter(
                  member ->
                      ReceiptHeights.findFencedCopy(statuses, member, order.headHeight()).isEmpty())
              .map(member -> history.state().getRoster().getHost(member.getHost()).getName())
              .distinct()
              .toList();
      if (unfencedHosts.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
        unfencedHosts.forEach(
            host ->
                progress.accept(
                    "Host %s has not confirmed a fence for %s."
                        .formatted(host, ShardNames.describeShard(view))));
        if (history.state().getStatement().getSummary().getRequiresEndorsements()) {
          List<Integer> otherHosts = new ArrayList<>(reachableHosts.keySet());
          otherHosts.removeAll(hosts);
          statuses.putAll(queryCopies(shard, otherHosts));
        }
        return planUnfrozenAbandonment(history.state().getRoster(), order, statuses);
      }
    }
  }

  /** Any host can have endorsed. Its first answer starts the acknowledgement of the freeze. */
  private AbandonHeights prepareFrozenAbandonment(View view, long freezeId)
      throws IOException, InterruptedException {
    int shard = view.getShard();
    List<Integer> hosts = List.copyOf(client.queryHosts(TIMEOUT_MS).keySet());
    queryCopies(shard, hosts);

    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MS);
    while (true) {
      Thread.sleep(POLL_INTERVAL_MS);
      History history = client.fetchHistory(HISTORY_TIMEOUT_MS);
      if (FrozenShards.getFreezeId(history.state().getGlobalState(), shard) != freezeId) {
        throw new IOException(
            "freeze %d of %s has ended; run the command again"
                .formatted(freezeId, ShardNames.describeShard(view)));
      }
      Roster roster = history.state().getRoster();
      OrderHead head = history.state().getHead(shard);
      Map<Integer, HostStatus> statuses = queryCopies(shard, hosts);
      FreezeCoverage coverage =
          new FreezeCoverage(freezeId, roster, head, history.records(), statuses);
      if (statuses.values().stream().allMatch(coverage::isAcknowledged)
          || System.nanoTime() - deadlineNanos >= 0) {
        UncertifiedOrder order = UncertifiedOrder.verifyOrder(head, history.records(), statuses);
        return planFrozenAbandonment(roster, order, statuses, coverage);
      }
    }
  }

  /** Former members can have signed too, so every host that reports a copy is asked. */
  private static List<Integer> listHolders(Map<Integer, HostStatus> statuses, int shard) {
    return statuses.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().getReplicasList().stream()
                    .anyMatch(copy -> copy.getShard() == shard))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<Integer, HostStatus> queryCopies(int shard, List<Integer> hosts) {
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    for (int host : hosts) {
      try {
        statuses.put(host, client.getMaintenanceCalls().prepareRecovery(host, key, shard));
      } catch (IOException e) {
        if (unreachableHosts.add(host)) {
          progress.accept("No answer from " + e.getMessage());
        }
      }
    }
    return statuses;
  }

  /** Without a freeze, a captured group can get a receipt while operators sign. */
  private AbandonHeights planUnfrozenAbandonment(
      Roster roster, UncertifiedOrder order, Map<Integer, HostStatus> statuses) throws IOException {
    int firstObject = Views.getObjects(order.currentView()).getFirstObject();
    return planAbandonment(
        order,
        assumption -> ReceiptHeights.planAbandonment(roster, order, statuses, assumption),
        acceptedAssumption == Assumption.UNCAPTURED ? Assumption.NONE : acceptedAssumption,
        _ ->
            "which %d hostile domains suffice for; apply the operator change '- freeze_object: %d', and run this command again"
                .formatted(roster.getMaxFaulty(), firstObject));
  }

  private AbandonHeights planFrozenAbandonment(
      Roster roster,
      UncertifiedOrder order,
      Map<Integer, HostStatus> statuses,
      FreezeCoverage coverage)
      throws IOException {
    return planAbandonment(
        order,
        assumption ->
            ReceiptHeights.planFrozenAbandonment(roster, order, statuses, coverage, assumption),
        acceptedAssumption,
        height ->
            "and these domains have a host that has not acknowledged the freeze, or that has since lost its disk, been upgraded or been removed: %s; start such hosts, or pass --assume-uncaptured to accept that risk and discard those heights"
                .formatted(
                    coverage.listUncoveredDomains(height).stream()
                        .map(domain -> roster.getDomain(domain).getName())
                        .collect(Collectors.joining(" "))));
  }

  /** {@code captureAdvisor} completes the refusal, given the last height that a capture affects. */
  private AbandonHeights planAbandonment(
      UncertifiedOrder order,
      Function<Assumption, AbandonHeights> planner,
      Assumption assumption,
      LongFunction<String> captureAdvisor)
      throws IOException {
    AbandonHeights action = planner.apply(assumption);
    String name = ShardNames.describeShard(order.currentView());
    String heading = Character.toUpperCase(name.charAt(0)) + name.substring(1);
    long firstUncapturedHeight = planner.apply(Assumption.UNCAPTURED).getFirstHeight();
    long firstTrustedHeight = planner.apply(Assumption.TRUSTED_MEMBERS).getFirstHeight();
    if (firstTrustedHeight < Math.min(firstUncapturedHeight, action.getFirstHeight())) {
      progress.accept(
          "%s: too few hosts agree on height %d, which may have a receipt and is kept. If the shard stays stopped, --trust-members discards that height."
              .formatted(heading, firstTrustedHeight));
    }
    if (firstUncapturedHeight < action.getFirstHeight()) {
      throw new IOException(
          "%s has no receipt from height %d on, unless its group is captured, %s"
              .formatted(
                  name, firstUncapturedHeight, captureAdvisor.apply(action.getFirstHeight() - 1)));
    }
    if (action.getFirstHeight() > order.headHeight()) {
      throw new IOException(
          "%s has nothing to discard: its last height, %d, or a later one may have a receipt, because too many replicas signed one result, are not fenced or lack the record of their results"
              .formatted(name, order.headHeight()));
    }

    progress.accept(
        describeAbandonment(
            heading,
            action,
            firstUncapturedHeight,
            planner.apply(Assumption.NONE).getFirstHeight()));
    return action;
  }

  private static String describeAbandonment(
      String heading, AbandonHeights action, long firstUncapturedHeight, long firstSafeHeight) {
    return action.getFirstHeight() < firstSafeHeight
        ? "%s: the requests from height %d on are discarded. Heights up to %d MAY HAVE RECEIPTS%s."
            .formatted(
                heading,
                action.getFirstHeight(),
                firstSafeHeight - 1,
                action.getFirstHeight() < firstUncapturedHeight ? "" : " if the group is captured")
        : "%s: no height from %d on has a receipt. Their requests are discarded."
            .formatted(heading, action.getFirstHeight());
  }
}
