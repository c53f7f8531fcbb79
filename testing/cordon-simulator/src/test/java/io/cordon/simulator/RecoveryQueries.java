package io.cordon.simulator;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BackupQuery;
import io.cordon.protocol.proto.BackupRequest;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagerMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The queries with which {@code cordon service recover} fences the copies of a shard. */
final class RecoveryQueries {
  private RecoveryQueries() {}

  static Map<Integer, HostStatus> queryHosts(Simulation simulation, List<Integer> hosts) {
    return queryHosts(simulation, hosts, /* shard= */ 0);
  }

  static Map<Integer, HostStatus> queryHosts(
      Simulation simulation, List<Integer> hosts, int shard) {
    Map<Integer, HostStatus> statuses = new TreeMap<>();
    for (int host : hosts) {
      simulation
          .cluster
          .getNetwork()
          .connectClient(
              host,
              reply ->
                  statuses.put(
                      host, Messages.parseTrusted(ManagerMessage.parser(), reply).getHostStatus()),
              () -> {})
          .sendToHost(signQuery(simulation.cluster.getTestCluster(), host, shard).toByteString());
    }
    simulation.runForMs(250);
    return statuses;
  }

  private static ClientMessage signQuery(TestCluster keys, int host, int shard) {
    BackupRequest request =
        BackupRequest.newBuilder()
            .setHost(host)
            .setDeadlineMs(Long.MAX_VALUE)
            .setFailedShard(shard)
            .build();
    ByteString signature =
        keys.createClientSigner(request.getClient())
            .signDigest(
                Purpose.BACKUP_REQUEST, Digests.computeDigest(Purpose.BACKUP_REQUEST, request));
    return ClientMessage.newBuilder()
        .setBackupQuery(BackupQuery.newBuilder().setRequest(request).setSignature(signature))
        .build();
  }
}
