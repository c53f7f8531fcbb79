package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClientActions;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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
    if (previous != null && !previous.getPublicKey().isEmpty()) {
      checkRevokedKey(previous, client);
    }
    writeClient(client);
    if (overrides.size() > MAX_CLIENT_OVERRIDES) {
      throw new InvalidMessageException(
          "more than %d clients differ from the genesis file", MAX_CLIENT_OVERRIDES);
    }
  }

  /** A registrar enrols and revokes pharmacies: clients whose only role is {@code dispense}. */
  void applyRegistrarActions(List<OperatorAction> actions) throws InvalidMessageException {
    for (OperatorAction action : actions) {
      if (action.hasEnrolClient()) {
        checkEnrolment(action.getEnrolClient());
      } else if (action.hasPutClient()) {
        checkRevocation(action.getPutClient());
      } else {
        throw new InvalidMessageException("a registrar key can only enrol and revoke pharmacies");
      }
      applyAction(action);
    }
  }

  private void checkEnrolment(Client client) throws InvalidMessageException {
    String name = client.getName();
    GenesisValidator.checkName("client", name, /* removed= */ false, new HashSet<>());
    Client.Builder pharmacy =
        Client.newBuilder()
            .setName(name)
            .setPublicKey(client.getPublicKey())
            .addRoles(Role.ROLE_DISPENSE);
    if (!client.equals(pharmacy.build()) || !name.equals(name.toLowerCase(Locale.ROOT))) {
      throw new InvalidMessageException(
          "a registrar can enrol %s only in lower case, with the role dispense and the default rate_limit",
          name);
    }
    // The other half remains for the operators, and for revocations.
    if (overrides.size() >= MAX_CLIENT_OVERRIDES / 2) {
      throw new InvalidMessageException(
          "%d clients differ from the genesis file, so only operators can enrol more",
          overrides.size());
    }
  }

  private void checkRevocation(Client client) throws InvalidMessageException {
    if (!(findClient(client.getId()) instanceof Client previous)
        || !previous.getRolesList().equals(List.of(Role.ROLE_DISPENSE))
        || previous.getServiceRolesCount() > 0
        || !client.equals(
            previous.toBuilder()
                .setRevoked(true)
                .clearPreviousPublicKey()
                .clearPreviousKeyExpiryMs()
                .build())) {
      throw new InvalidMessageException(
          "a registrar can change client %d only by revoking it, and only if its one role is dispense",
          client.getId());
    }
  }

  private @Nullable Client findClient(int id) {
    List<Client> genesisClients = context.clients().genesisClients();
    return overrides.getOrDefault(
        id, id >= 0 && id < genesisClients.size() ? genesisClients.get(id) : null);
  }

  /** A change that operators prepared before a registrar's revocation must not undo it. */
  private void checkRevokedKey(Client previous, Client client) throws InvalidMessageException {
    if (previous.getRevoked()
        && !client.getRevoked()
        && context.globalState().getRegistrarChangeCount() > 0
        && List.of(client.getPublicKey(), client.getPreviousPublicKey())
            .contains(previous.getPublicKey())) {
      throw new InvalidMessageException(
          "the key of client %s is revoked; give it a new one with update_client",
          client.getName());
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
