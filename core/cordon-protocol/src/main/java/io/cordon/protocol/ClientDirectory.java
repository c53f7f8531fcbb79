package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.Genesis;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The clients under one {@link ExecutionConfig}. It is immutable. */
public final class ClientDirectory {
  private final Genesis genesis;
  private final ExecutionConfig config;
  private final ByteString configDigest;
  private final Map<Integer, Client> overrides = new HashMap<>();

  public ClientDirectory(Genesis genesis, ExecutionConfig config) {
    this.genesis = genesis;
    this.config = config;
    this.configDigest = MessageDigests.hashConfig(config);
    for (Client client : config.getClientOverridesList()) {
      overrides.put(client.getId(), client);
    }
  }

  public ExecutionConfig getConfig() {
    return config;
  }

  public ByteString getConfigDigest() {
    return configDigest;
  }

  /** Returns the keys that may sign a request of {@code client} with {@code deadlineMs}. */
  public static List<ByteString> listValidKeys(Client client, long deadlineMs) {
    return client.getPreviousPublicKey().isEmpty() || deadlineMs > client.getPreviousKeyExpiryMs()
        ? List.of(client.getPublicKey())
        : List.of(client.getPublicKey(), client.getPreviousPublicKey());
  }

  /** Returns the client with this id, or null if there is none or it is revoked. */
  public @Nullable Client findActiveClient(int id) {
    Client client = overrides.get(id);
    if (client == null && id >= 0 && id < genesis.getClientsCount()) {
      client = genesis.getClients(id);
    }
    return client == null || client.getRevoked() ? null : client;
  }
}
