package io.cordon.replica.store;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.replica.proto.ConfigDelta;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Encodes a configuration as its difference from another. */
final class ConfigDeltas {
  private ConfigDeltas() {}

  static ByteString encodeDelta(ExecutionConfig base, ExecutionConfig config) {
    ConfigDelta.Builder delta = ConfigDelta.newBuilder();
    ExecutionConfig.Builder changes = config.toBuilder().clearClientOverrides();
    Map<Integer, Client> baseClients = new TreeMap<>();
    putClients(baseClients, base);
    for (Client client : config.getClientOverridesList()) {
      if (!client.equals(baseClients.remove(client.getId()))) {
        changes.addClientOverrides(client);
      }
    }
    return delta
        .setChanges(changes)
        .addAllRemovedClientIds(baseClients.keySet())
        .build()
        .toByteString();
  }

  /** Applies {@code deltas} in order to the empty configuration. */
  static ExecutionConfig applyDeltas(List<ByteString> deltas) {
    Map<Integer, Client> clients = new TreeMap<>();
    ExecutionConfig changes = ExecutionConfig.getDefaultInstance();
    for (ByteString encoding : deltas) {
      ConfigDelta delta = Messages.parseTrusted(ConfigDelta.parser(), encoding);
      changes = delta.getChanges();
      delta.getRemovedClientIdsList().forEach(clients::remove);
      putClients(clients, changes);
    }
    return changes.toBuilder()
        .clearClientOverrides()
        .addAllClientOverrides(clients.values())
        .build();
  }

  private static void putClients(Map<Integer, Client> clientsById, ExecutionConfig config) {
    config.getClientOverridesList().forEach(client -> clientsById.put(client.getId(), client));
  }
}
