package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.cluster.SnapshotReader;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.protocol.proto.StateProof;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangePropagationIT {
  private static final int HOST_COUNT = 3;
  private static final int CLIENT_COUNT = 2;

  @TempDir Path directory;

  /** Only host 0 is a standby. The others renew their copies on independent timers. */
  @Test
  void everyHostSuppliesAChangeToABackupOnceSubmitHasReturned() throws IOException {
    try (OperatedCluster cluster = new OperatedCluster(directory.resolve("cluster"))) {
      runCommand(
              "init --domains 1 --hosts-per-domain %s --standbys 1 --objects 1 --replicas 1 --clients %s --base-port %s --output %s",
              HOST_COUNT, CLIENT_COUNT, ReservedPorts.reservePorts(2 * HOST_COUNT), cluster.root)
          .assertExitCode(0);
      cluster.startManagers();
      try (CordonClient client = cluster.connectClient()) {
        ClientKey key = client.loadKey(cluster.root.resolve("backup.key"));
        client.fetchStatus(30_000);
        for (int index = 0; index < CLIENT_COUNT; index++) {
          cluster.applyChange("revoke_client: client-%04d".formatted(index));

          for (int host = 0; host < HOST_COUNT; host++) {
            StateProof proof = client.getMaintenanceCalls().fetchStateProof(host, key, 0);
            assertThat(
                    new SnapshotReader(proof.getClusterState())
                        .getConfig()
                        .getClientOverridesCount())
                .as("revoked clients on host %d", host)
                .isEqualTo(index + 1);
          }
        }
      }
    }
  }
}
