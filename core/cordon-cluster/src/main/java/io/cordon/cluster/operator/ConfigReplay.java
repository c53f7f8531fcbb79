package io.cordon.cluster.operator;

import io.cordon.protocol.ClientActions;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.ServiceVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Derives from the management history each configuration that the log has built. */
public final class ConfigReplay {
  private final Map<Integer, Client> clients = new TreeMap<>();
  private ServiceVersion service;
  private long version;
  private long minHorizonMs;

  public ConfigReplay(ClusterIdentity cluster) {
    service = cluster.getInitialConfig().getService();
  }

  /** Applies the history's next record, and returns whether it changes the configuration. */
  public boolean applyRecord(ManagementRecord record) {
    if (record.hasContainmentUpgrade()) {
      service = record.getContainmentUpgrade();
      version++;
      return true;
    }
    OperatorChangeOutcome outcome = record.getOperatorChange();
    if (!record.hasOperatorChange() || !outcome.getError().isEmpty()) {
      return false;
    }
    ServiceVersion newService = service;
    Map<Integer, Client> newClients = new HashMap<>();
    ClientActions.listWrittenClients(record)
        .forEach(client -> newClients.put(client.getId(), client));
    for (OperatorAction action : outcome.getChange().getChange().getActionsList()) {
      if (action.hasSetService()) {
        newService = action.getSetService();
      }
    }
    if (newService.equals(service) && clients.entrySet().containsAll(newClients.entrySet())) {
      return false;
    }
    service = newService;
    clients.putAll(newClients);
    version++;
    minHorizonMs =
        OperatorChanges.computeMinHorizonMs(
            minHorizonMs, outcome.getChange().getChange(), record.getLogTimeMs());
    return true;
  }

  public ExecutionConfig buildConfig() {
    return ExecutionConfig.newBuilder()
        .setVersion(version)
        .setMinHorizonMs(minHorizonMs)
        .setService(service)
        .addAllClientOverrides(clients.values())
        .build();
  }
}
