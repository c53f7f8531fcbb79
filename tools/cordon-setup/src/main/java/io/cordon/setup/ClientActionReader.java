package io.cordon.setup;

import com.google.protobuf.ByteString;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.RotateClientKey;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the actions of a change that enrol, update and revoke clients. */
final class ClientActionReader {
  private static final int DEFAULT_OVERLAP_SECONDS = 7 * 24 * 3_600;
  private static final List<String> CLIENT_KEYS =
      List.of("name", "public_key", "roles", "rate_limit");

  private final OperatorChange.Builder change;
  private final @Nullable ClientKeyDirectory keyDirectory;
  private final Map<String, Client> clientsByName = new HashMap<>();
  private final Map<String, OperatorAction.Builder> enrolmentsByName = new HashMap<>();
  private final Map<String, RotateClientKey.Builder> rotationsByName = new HashMap<>();
  private final Set<ByteString> usedKeys = new HashSet<>();

  private List<String> declaredRoles;

  ClientActionReader(
      Collection<Client> clients,
      List<String> declaredRoles,
      @Nullable ClientKeyDirectory keyDirectory,
      OperatorChange.Builder change) {
    this.declaredRoles = declaredRoles;
    this.change = change;
    this.keyDirectory = keyDirectory;
    clients.forEach(this::indexClient);
  }

  /**
   * Skips a client that is enrolled with the same values, so that one list can be applied
   * repeatedly.
   */
  void enrolClient(SpecValue entry) throws IOException {
    entry.checkKeys(CLIENT_KEYS);
    String name = entry.getField("name").getIdentifier();
    ByteString publicKey = entry.findPublicKey();
    if (publicKey == null && keyDirectory != null) {
      publicKey = keyDirectory.readOrGenerateKey(name);
    }
    if (clientsByName.get(name) instanceof Client existing) {
      if (enrolmentsByName.containsKey(name)) {
        throw entry.createError("client " + name + " is listed twice");
      }
      if (existing.getRevoked()
          || !existing.getPublicKey().equals(publicKey)
          || !readSettings(entry, existing).build().equals(existing)) {
        throw entry.createError("client " + name + " already exists; use update_client");
      }
      return;
    }
    if (publicKey == null) {
      throw entry.createError(
          entry.name() + " has no public_key; give one, or use --key-directory");
    }
    Client defaults = Client.newBuilder().setName(name).addRoles(Role.ROLE_DISPENSE).build();
    enrolmentsByName.put(name, change.addActionsBuilder());
    appendClient(readSettings(entry, defaults).setPublicKey(checkUnused(entry, publicKey)).build());
  }

  /** A revoked client becomes active only with a key that no client has. */
  void updateClient(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(CLIENT_KEYS);
    Client.Builder client = readSettings(entry, findClient(entry.getField("name")));
    if (client.getRevoked() || entry.findField("public_key") != null) {
      clearPreviousKey(client)
          .setPublicKey(checkUnused(entry, entry.getField("public_key").getPublicKey()))
          .setRevoked(false);
    }
    appendClient(client.build());
  }

  /** Without a public key, it changes the remaining overlap of the last rotation. */
  void rotateKey(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("name", "public_key", "overlap_seconds"));
    Client.Builder client =
        findClient(entry.getField("name")).toBuilder().clearPreviousKeyExpiryMs();
    if (client.getRevoked() || enrolmentsByName.containsKey(client.getName())) {
      throw entry.createError(
          "client " + client.getName() + " has no valid key to overlap with; use update_client");
    }
    if (entry.findField("public_key") != null
        || entry.findField("overlap_seconds") == null
        || client.getPreviousPublicKey().isEmpty()) {
      client
          .setPreviousPublicKey(client.getPublicKey())
          .setPublicKey(checkUnused(entry, entry.getField("public_key").getPublicKey()));
    }
    indexClient(client.build());
    RotateClientKey.Builder rotation = change.addActionsBuilder().getRotateClientKeyBuilder();
    rotationsByName.put(client.getName(), rotation);
    rotation
        .setClient(client)
        .setOverlapSeconds(
            entry.getInteger("overlap_seconds", 0, Integer.MAX_VALUE, DEFAULT_OVERLAP_SECONDS));
  }

  void setDeclaredRoles(List<String> roles) {
    declaredRoles = roles;
  }

  void revokeClient(SpecValue entry) throws InvalidFileException {
    appendClient(clearPreviousKey(findClient(entry).toBuilder()).setRevoked(true).build());
  }

  /**
   * The log derives a new client's id and the end of an overlap, so a later action that keeps them
   * amends the enrolment or the rotation.
   */
  private void appendClient(Client client) {
    indexClient(client);
    if (enrolmentsByName.get(client.getName()) instanceof OperatorAction.Builder enrolment) {
      enrolment.setEnrolClient(client);
    } else if (!client.getPreviousPublicKey().isEmpty()
        && rotationsByName.get(client.getName()) instanceof RotateClientKey.Builder rotation) {
      rotation.setClient(client);
    } else {
      change.addActionsBuilder().setPutClient(client);
    }
  }

  private void indexClient(Client client) {
    clientsByName.put(client.getName(), client);
    usedKeys.add(client.getPublicKey());
    usedKeys.add(client.getPreviousPublicKey());
  }

  private Client findClient(SpecValue entry) throws InvalidFileException {
    if (clientsByName.get(entry.getIdentifier()) instanceof Client client) {
      return client;
    }
    throw entry.createError("client " + entry.getIdentifier() + " does not exist");
  }

  private ByteString checkUnused(SpecValue entry, ByteString publicKey)
      throws InvalidFileException {
    if (usedKeys.contains(publicKey)) {
      throw entry.createError("public_key is already the key of a client; generate a new one");
    }
    return publicKey;
  }

  /** A role must be declared by the active service, or by one that an earlier action sets. */
  private Client.Builder readSettings(SpecValue entry, Client previous)
      throws InvalidFileException {
    Client roles = SpecReader.readRoles(entry, previous, declaredRoles);
    return previous.toBuilder()
        .clearRoles()
        .clearServiceRoles()
        .mergeFrom(roles)
        .setRateLimit(
            entry.getInteger("rate_limit", 0, Integer.MAX_VALUE, previous.getRateLimit()));
  }

  private static Client.Builder clearPreviousKey(Client.Builder client) {
    return client.clearPreviousPublicKey().clearPreviousKeyExpiryMs();
  }
}
