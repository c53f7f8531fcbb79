package io.cordon.cli;

import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "drain",
    description = {
      "Move a host's replicas and validator role away, and wait until it is safe to stop.",
      "Exits 0 only then. The drain ends by itself when the manager has restarted."
    })
final class DrainCommand implements Callable<Integer> {
  private static final long QUERY_TIMEOUT_MS = 10_000;
  private static final long POLL_INTERVAL_MS = 250;

  @Mixin GenesisOptions genesis;

  @Option(
      names = "--host",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "The hosts that will stop together.")
  List<String> hostNames;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE|URI",
      description = "The host's own key, or one operator key: a file or a pkcs11: URI.")
  String keyLocation;

  @Option(
      names = "--together-with",
      split = ",",
      paramLabel = "NAME",
      description = "Further hosts that will stop, and that are drained with their own keys.")
  List<String> otherHostNames = new ArrayList<>();

  @Option(names = "--cancel", description = "End the drain without a restart.")
  boolean cancel;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "300",
      converter = TimeoutConverter.class,
      description = "Default: 300.")
  long timeoutMs;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (SigningKey key = SigningKey.openKey(keyLocation);
        CordonClient client = genesis.connectClient()) {
      Roster roster = client.fetchStatus(QUERY_TIMEOUT_MS).getRoster();
      List<Integer> hosts = findHosts(roster, hostNames);
      List<Integer> stoppingHosts = new ArrayList<>(findHosts(roster, otherHostNames));
      stoppingHosts.addAll(hosts);
      for (int host : hosts) {
        client
            .getMaintenanceCalls()
            .setDraining(host, !cancel, key.createSigner(client.getCluster()));
      }
      List<String> blockers = waitForHosts(client, hosts, stoppingHosts);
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
      output.printReport(
          Json.createObject()
              .put("safe_to_stop", !cancel && blockers.isEmpty())
              .set("blockers", Json.convertToTree(blockers)),
          lines);
      return blockers.isEmpty() ? CordonCommand.EXIT_SUCCESS : CordonCommand.EXIT_FAILURE;
    }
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

  private List<String> waitForHosts(
      CordonClient client, List<Integer> hosts, List<Integer> stoppingHosts)
      throws IOException, InterruptedException {
    client.fetchStatusFromQuorum(QUERY_TIMEOUT_MS);
    long startTimeMs = client.getMaxLogTimeMs();
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    List<String> previous = List.of();
    while (true) {
      Blockers current = fetchBlockers(client, hosts, stoppingHosts, startTimeMs);
      List<String> blockers = current.reasons();
      if (blockers.isEmpty() || current.isPermanent() || System.nanoTime() - endNs >= 0) {
        return blockers;
      }
      if (!blockers.equals(previous)) {
        output.printProgress("Waiting: " + String.join("; ", blockers));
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
      CordonClient client, List<Integer> hosts, List<Integer> stoppingHosts, long startTimeMs)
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
      return Collections.disjoint(hosts, state.getStanding().getDrainingHostsList())
          ? new Blockers()
          : new Blockers("the log still lists the drain");
    }
    List<View> views = IntStream.range(0, state.getObjectCount()).mapToObj(state::getView).toList();
    DrainCheck check =
        new DrainCheck(
            state.getRoster(), state.getStanding(), views, client.queryHosts(QUERY_TIMEOUT_MS));
    List<String> permanent = check.listPermanentBlockers(stoppingHosts);
    MissingCopies copies =
        new MissingCopies(
            client.getCluster().getParameters(), state.getRoster(), state.getStanding(), views);
    return permanent.isEmpty()
        ? new Blockers(
            Stream.concat(
                    hosts.stream().flatMap(host -> check.listBlockers(host).stream()).distinct(),
                    copies.listBlockers().stream())
                .toList(),
            /* isPermanent= */ false)
        : new Blockers(permanent, /* isPermanent= */ true);
  }
}
