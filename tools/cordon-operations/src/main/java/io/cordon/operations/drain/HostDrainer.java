package io.cordon.operations.drain;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.cluster.state.MissingCopies;
import io.cordon.cluster.state.Placement;
import io.cordon.gateway.Json;
import io.cordon.operations.ChangeHistoryCheck;
import io.cordon.operations.Report;
import io.cordon.protocol.Roster;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Starts or cancels a drain, and waits for its effect.
 *
 * @param ignoredHostNames the hosts whose copying of the change history is not awaited
 */
public record HostDrainer(
    CordonClient client,
    boolean cancel,
    List<String> ignoredHostNames,
    long timeoutMs,
    Consumer<String> progress) {
  private static final long QUERY_TIMEOUT_MS = 10_000;
  private static final long POLL_INTERVAL_MS = 250;

  /** {@code otherHostNames} will stop too, and are drained with their own keys. */
  public Report drainHosts(List<String> hostNames, List<String> otherHostNames, Signer signer)
      throws IOException, InterruptedException {
    Roster roster = client.fetchStatus(QUERY_TIMEOUT_MS).getRoster();
    List<Integer> hosts = findHosts(roster, hostNames);
    List<Integer> stoppingHosts = new ArrayList<>(findHosts(roster, otherHostNames));
    stoppingHosts.addAll(hosts);
    for (int host : hosts) {
      client.getMaintenanceCalls().setDraining(host, !cancel, signer);
    }
    List<String> blockers = waitForHosts(hosts, stoppingHosts);
    String subject = String.join(" ", hostNames);
    List<String> lines = new ArrayList<>();
    if (cancel) {
      lines.add(subject + (blockers.isEmpty() ? ": the drain has ended." : ": still draining."));
    } else {
      lines.add(
          subject
              + (blockers.isEmpty()
                  ? ": safe to stop."
                  : ": NOT safe to stop. The drain continues; --cancel ends it."));
    }
    lines.addAll(blockers);
    return new Report(
        Json.createObject()
            .put("safe_to_stop", !cancel && blockers.isEmpty())
            .set("blockers", Json.convertToTree(blockers)),
        lines,
        blockers.isEmpty());
  }

  private static List<Integer> findHosts(Roster roster, List<String> names) {
    return names.stream()
        .map(
            name ->
                roster
                    .findHost(name)
                    .orElseThrow(
                        () -> new IllegalArgumentException("host " + name + " does not exist")))
        .toList();
  }

  private List<String> waitForHosts(List<Integer> hosts, List<Integer> stoppingHosts)
      throws IOException, InterruptedException {
    client.fetchStatusFromQuorum(QUERY_TIMEOUT_MS);
    long startTimeMs = client.getMaxLogTimeMs();
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    ChangeHistoryCheck history = new ChangeHistoryCheck(_ -> true);
    Placement placement = Placement.createTrustedPlacement(client.getCluster().getGenesis());
    List<String> previous = List.of();
    while (true) {
      Blockers current = fetchBlockers(history, placement, hosts, stoppingHosts, startTimeMs);
      List<String> blockers = current.reasons();
      if (blockers.isEmpty() || current.isPermanent() || System.nanoTime() - endNs >= 0) {
        return blockers;
      }
      if (!blockers.equals(previous)) {
        progress.accept("Waiting: " + String.join("; ", blockers));
      }
      previous = blockers;
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private record Blockers(List<String> reasons, boolean isPermanent) {
    Blockers(String... reasons) {
      this(List.of(reasons), /* isPermanent= */ false);
    }
  }

  private Blockers fetchBlockers(
      ChangeHistoryCheck history,
      Placement placement,
      List<Integer> hosts,
      List<Integer> stoppingHosts,
      long startTimeMs)
      throws IOException {
    VerifiedState state = client.fetchStatus(QUERY_TIMEOUT_MS);
    if (!state.isRecent(client.getCluster().getParameters(), client.getLogTimeMs())) {
      return new Blockers("the log has certified no new state");
    }
    // An older state can show the previous drain of the same host.
    if (state.getLogTimeMs() < startTimeMs) {
      return new Blockers("the log is recording the instruction");
    }
    if (cancel) {
      return Collections.disjoint(hosts, state.getGlobalState().getDrainingHostsList())
          ? new Blockers()
          : new Blockers("the log still lists the drain");
    }
    List<View> views = state.listViews();
    Map<Integer, HostStatus> statuses = client.queryHosts(QUERY_TIMEOUT_MS);
    DrainCheck check = new DrainCheck(state.getRoster(), state.getGlobalState(), views, statuses);
    List<String> permanent = check.listPermanentBlockers(stoppingHosts);
    MissingCopies copies =
        new MissingCopies(
            client.getCluster().getParameters(), state.getRoster(), state.getGlobalState(), views);
    // A child of a split has the ranking of the genesis file's shard that had its objects.
    ShardMap initialShards = client.getCluster().createInitialShardMap();
    List<String> copyBlockers =
        copies.listBlockers(
            shard ->
                placement.computeRanking(
                    initialShards.getShardOf(Views.getObjects(views.get(shard)).getFirstObject()),
                    state.getRoster().getDomainCount()));
    List<Integer> leavingHosts = new ArrayList<>(stoppingHosts);
    leavingHosts.addAll(state.getGlobalState().getDrainingHostsList());
    List<Integer> ignoredHosts = new ArrayList<>();
    ignoredHostNames.forEach(name -> state.getRoster().findHost(name).ifPresent(ignoredHosts::add));
    List<String> historyBlockers =
        history.listBlockers(
            state.getRoster(), views, statuses, ignoredHosts::contains, leavingHosts::contains);
    return permanent.isEmpty()
        ? new Blockers(
            Stream.concat(
                    hosts.stream().flatMap(host -> check.listBlockers(host).stream()).distinct(),
                    Stream.concat(copyBlockers.stream(), historyBlockers.stream()))
                .toList(),
            /* isPermanent= */ false)
        : new Blockers(permanent, /* isPermanent= */ true);
  }
}
