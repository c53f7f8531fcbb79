package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClientActions;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OperatorAction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The clients after an operator change. */
final class ClientPlan {
  private static final int MAX_CLIENT_OVERRIDES = 1 << 16;

  final TreeMap<Integer, Client> overrides = new TreeMap<>();
  final List<Integer> enrolledIds = new ArrayList<>();

  private final ChangeContext context;
  private final Set<String> names = new HashSet<>();

  /** A key of the genesis file stays with its client, because key files name that client's id. */
  private final Map<ByteString, Client> holdersByKey = new HashMap<>();

  ClientPlan(ChangeContext context) {
    this.context = context;
    context.clients().genesisClients().forEach(this::indexClient);
    context.clients().overrides().forEach(this::writeClient);
  }

  void applyAction(OperatorAction action) throws InvalidMessageException {
    List<Client> genesisClients = context.clients().genesisClients();
    int nextId =
        Math.max(genesisClients.size() - 1, overrides.isEmpty() ? -1 : overrides.lastKey()) + 1;
    Client client =
        ClientActions.deriveClient(action, nextId, context.clients().logTimeMs()).orElseThrow();
    GenesisValidator.validateClient(client);
    Client previous = overrides.get(client.getId());
    if (previous != null && !previous.getName().equals(client.getName())) {
      // Receipts have only the id, so a new name would apply to earlier receipts too.
      throw new InvalidMessageException(
          "client %d is named %s and cannot be renamed", client.getId(), previous.getName());
    }
    if (action.hasEnrolClient()) {
      if (names.contains(client.getName())) {
        throw new InvalidMessageException("client %s already exists", client.getName());
      }
      enrolledIds.add(client.getId());
    }
    if (previous == null && client.getId() < genesisClients.size()) {
      previous = genesisClients.get(client.getId());
    }
    if (previous == null || !previous.getPublicKey().equals(client.getPublicKey())) {
      checkNewKey(client);
    }
    writeClient(client);
    if (overrides.size() > MAX_CLIENT_OVERRIDES) {
      throw new InvalidMessageException(
          "more than %d clients differ from the genesis file", MAX_CLIENT_OVERRIDES);
    }
  }

  /** Two changes that were prepared independently can give one key to two clients. */
  private void checkNewKey(Client client) throws InvalidMessageException {
    if (ProtocolFeature.INDEPENDENT_CHANGES.isEnabled(context.globalState())
        && !client.getRevoked()
        && holdersByKey.get(client.getPublicKey()) instanceof Client holder
        && holder.getId() != client.getId()) {
      throw new InvalidMessageException(
          "public_key of client %s belongs to client %s", client.getName(), holder.getName());
    }
  }

  private void writeClient(Client client) {
    overrides.put(client.getId(), client);
    indexClient(client);
  }

  private void indexClient(Client client) {
    names.add(client.getName());
    holdersByKey.put(client.getPublicKey(), client);
    holdersByKey.put(client.getPreviousPublicKey(), client);
  }
}
