package io.cordon.cli;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.operations.audit.ClusterAuditor;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description =
        "Download the certified management history and check P2, P3, P4 and capacity. Exits 1 on a violation.")
final class AuditCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;
  @Mixin ServiceOptions services;

  @Mixin AuditOptions audit;

  @Option(
      names = "--allow-stale",
      description = "Audit a stalled cluster, of which too few domains confirm the latest epoch.")
  boolean allowsStale;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (CordonClient client = genesis.connectClient()) {
      ClientKey key = audit.loadKey(client, genesis.file).orElse(null);
      if (!allowsStale) {
        confirmEpoch(client);
      }
      return output.printReport(
          new ClusterAuditor(client, services.createCatalog(genesis.file), audit.timeoutMs)
              .auditCluster(key));
    }
  }

  private void confirmEpoch(CordonClient client) throws IOException {
    VerifiedState state = client.fetchStatus(audit.timeoutMs);
    try {
      client.getMaintenanceCalls().confirmEpoch(state, audit.timeoutMs);
    } catch (IOException e) {
      throw new IOException(e.getMessage() + "; --allow-stale audits its history", e);
    }
  }
}
