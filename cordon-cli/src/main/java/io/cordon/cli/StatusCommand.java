package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.HostStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show the certified state of domains, hosts, groups, purgatory and exclusions.",
      "Exits 1, and says why, if the log is stalled or an object has no quorum of serving members."
    })
final class StatusCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(names = "--object", paramLabel = "N", description = "Show this object's replicas.")
  @Nullable Integer object;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "10",
      converter = TimeoutConverter.class,
      description = "For each of the two queries. Default: 10.")
  long timeoutMs;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (CordonClient client = genesis.connectClient()) {
      ClusterIdentity cluster = client.getCluster();
      if (object != null) {
        ObjectOptions.checkObject(cluster, object);
      }
      VerifiedState state = null;
      String stateError = "";
      try {
        state = client.fetchStatus(timeoutMs);
      } catch (IOException e) {
        stateError = String.valueOf(e.getMessage());
      }
      long nowMs = client.getLogTimeMs();
      long clockOffsetMs = System.currentTimeMillis() - nowMs;
      Map<Integer, HostStatus> statuses = client.queryHosts(timeoutMs);
      ObjectNode report =
          new StatusReport(cluster, state, statuses).buildReport(stateError, nowMs, object);
      List<String> warnings =
          state == null
              ? List.of()
              : ClockWarnings.listWarnings(state.getRoster(), statuses, clockOffsetMs);
      warnings.forEach(report.withArrayProperty("warnings")::add);
      if (state != null) {
        ResourceWarnings.listWarnings(state.getRoster(), statuses)
            .forEach(report.withArrayProperty("warnings")::add);
      }
      output.printReport(report, StatusText.formatReport(report, object != null));
      return report.path("serving").asBoolean()
          ? CordonCommand.EXIT_SUCCESS
          : CordonCommand.EXIT_FAILURE;
    }
  }
}
