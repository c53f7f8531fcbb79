package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = {
      "Wait until every object serves with all its copies, and every host is active and ready.",
      "Exits 1 after the timeout, and says what is missing."
    })
final class WaitCommand implements Callable<Integer> {
  private static final long QUERY_TIMEOUT_MS = 10_000;
  private static final long POLL_INTERVAL_MS = 1_000;

  @Mixin GenesisOptions genesis;

  @Option(
      names = "--ignore-host",
      split = ",",
      paramLabel = "NAME",
      description = "Hosts that are known to be down.")
  List<String> ignoredHosts = new ArrayList<>();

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
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    try (CordonClient client = genesis.connectClient()) {
      List<String> problems = fetchProblems(client);
      while (!problems.isEmpty() && System.nanoTime() - endNs < 0) {
        Thread.sleep(POLL_INTERVAL_MS);
        problems = fetchProblems(client);
      }
      output.printReport(
          Json.createObject()
              .put("healthy", problems.isEmpty())
              .set("problems", Json.convertToTree(problems)),
          problems.isEmpty() ? List.of("The cluster is healthy.") : problems);
      return problems.isEmpty() ? CordonCommand.EXIT_SUCCESS : CordonCommand.EXIT_FAILURE;
    }
  }

  private List<String> fetchProblems(CordonClient client) {
    try {
      long queryTimeoutMs = Math.min(timeoutMs, QUERY_TIMEOUT_MS);
      VerifiedState state = client.fetchStatus(queryTimeoutMs);
      long nowMs = client.getLogTimeMs();
      ObjectNode report =
          new StatusReport(client.getCluster(), state, client.queryHosts(queryTimeoutMs))
              .buildReport("", nowMs, /* selectedObject= */ null);
      return new HealthCheck(report, ignoredHosts).listProblems();
    } catch (IOException e) {
      return List.of(String.valueOf(e.getMessage()));
    }
  }
}
