package io.cordon.setup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.cluster.operator.GenesisValidator;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.Standing;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Translates a change in YAML, which uses names and gives only what differs, into the exact actions
 * that operators sign. Errors name the file, line and cause.
 */
public final class ChangeReader {
  /** The cluster state that the change applies to. {@code clients} includes revoked ones. */
  public record CurrentState(
      int objectCount, Roster roster, Standing standing, NavigableMap<Integer, Client> clients) {}

  private interface ActionReader {
    void readAction(SpecValue entry) throws InvalidFileException;
  }

  /** Log time follows any wall clock up to a confirmed time, so that time must be near. */
  public static final Duration MAX_CONFIRMATION_LEAD = Duration.ofHours(24);

  private final CurrentState current;
  private final OperatorChange.Builder change = OperatorChange.newBuilder();
  private final MembershipActions membership;
  private final NavigableMap<Integer, Client> clients;
  private final Map<String, ActionReader> readersByName = new LinkedHashMap<>();
  private OperatorPolicy operators;

  private ChangeReader(CurrentState current) {
    this.current = current;
    membership = new MembershipActions(current.roster(), change);
    clients = new TreeMap<>(current.clients());
    operators = current.standing().getOperators();
    readersByName.put("add_domain", membership::addDomain);
    readersByName.put("remove_domain", membership::removeDomain);
    readersByName.put("readmit_domain", membership::readmitDomain);
    readersByName.put("add_host", membership::addHost);
    readersByName.put("remove_host", membership::removeHost);
    readersByName.put("move_host", membership::moveHost);
    readersByName.put("rotate_host_key", membership::rotateHostKey);
    readersByName.put("set_standbys", membership::setStandbys);
    readersByName.put("set_replicas", this::setReplicas);
    readersByName.put("confirm_time", this::confirmTime);
    readersByName.put("enrol_client", this::enrolClient);
    readersByName.put("update_client", this::updateClient);
    readersByName.put("revoke_client", this::revokeClient);
    readersByName.put("set_operators", this::setOperators);
    readersByName.put("rotate_operator_key", this::rotateOperatorKey);
    readersByName.put("set_service", this::setService);
  }

  /** Reads a list of actions, each a mapping from the action's name to its arguments. */
  public static OperatorChange readChange(Path file, CurrentState current)
      throws InvalidFileException {
    ChangeReader reader = new ChangeReader(current);
    SpecValue root = SpecFiles.readYaml(file);
    for (SpecValue item : root.getItems()) {
      item.checkKeys(List.copyOf(reader.readersByName.keySet()));
      for (SpecValue action : item.getFields().values()) {
        for (SpecValue entry : action.getItems()) {
          requireNonNull(reader.readersByName.get(action.name())).readAction(entry);
        }
      }
    }
    if (reader.change.getActionsCount() == 0) {
      throw root.createError("the change has no actions");
    }
    reader.membership.checkStandbys(root);
    return reader.change.setSequence(current.standing().getOperatorSequence()).build();
  }

  private void setReplicas(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("objects", "replicas"));
    int replicaCount =
        entry
            .getField("replicas")
            .getInteger(1, Math.min(Limits.MAX_REPLICA_COUNT, membership.countActiveDomains()));
    Set<Integer> objects = new TreeSet<>();
    for (SpecValue object : entry.getField("objects").getItems()) {
      if (object.getText().equalsIgnoreCase("all")) {
        IntStream.range(0, current.objectCount()).forEach(objects::add);
      } else {
        objects.add(
            object.getInteger(0, current.objectCount() - 1, ", a list such as [0, 1], or 'all'"));
      }
    }
    objects.forEach(
        object ->
            change
                .addActionsBuilder()
                .getSetReplicaCountBuilder()
                .setObject(object)
                .setReplicaCount(replicaCount));
  }

  private void confirmTime(SpecValue entry) throws InvalidFileException {
    Instant now = Instant.now();
    Instant time;
    try {
      time = entry.getText().equalsIgnoreCase("now") ? now : Instant.parse(entry.getText());
    } catch (DateTimeParseException e) {
      throw entry.createError(
          "confirm_time is '%s', expected 'now' or a time such as 2027-03-01T09:30:00Z"
              .formatted(entry.getText()));
    }
    if (time.isBefore(Instant.EPOCH) || time.isAfter(now.plus(MAX_CONFIRMATION_LEAD))) {
      throw entry.createError(
          "confirm_time is %s, expected at most %d hours after this machine's clock, %s"
              .formatted(time, MAX_CONFIRMATION_LEAD.toHours(), now));
    }
    change.addActionsBuilder().setConfirmTimeMs(time.toEpochMilli());
  }

  /** Stored data names clients by id, so an id is never given to another client. */
  private void enrolClient(SpecValue entry) throws InvalidFileException {
    String name = entry.getField("name").getIdentifier();
    if (clients.values().stream().anyMatch(client -> client.getName().equals(name))) {
      throw entry.createError("client " + name + " already exists; use update_client");
    }
    putClient(
        entry,
        Client.newBuilder()
            .setId(clients.isEmpty() ? 0 : clients.lastKey() + 1)
            .setName(name)
            .addRoles(Role.ROLE_DISPENSE)
            .setRevoked(true)
            .build());
  }

  private void updateClient(SpecValue entry) throws InvalidFileException {
    putClient(entry, findClient(entry.getField("name")));
  }

  /** A revoked client becomes active only with a key that no client has. */
  private void putClient(SpecValue entry, Client previous) throws InvalidFileException {
    entry.checkKeys(List.of("name", "public_key", "roles", "rate_limit"));
    Client.Builder client =
        previous.toBuilder()
            .clearRoles()
            .addAllRoles(SpecReader.readRoles(entry, previous.getRolesList()))
            .setRateLimit(
                entry.getInteger("rate_limit", 0, Integer.MAX_VALUE, previous.getRateLimit()));
    if (previous.getRevoked() || entry.findField("public_key") != null) {
      ByteString publicKey = entry.getField("public_key").getPublicKey();
      if (clients.values().stream().anyMatch(other -> other.getPublicKey().equals(publicKey))) {
        throw entry.createError("public_key is already the key of a client; generate a new one");
      }
      client.setPublicKey(publicKey).setRevoked(false);
    }
    appendClient(client.build());
  }

  private void revokeClient(SpecValue entry) throws InvalidFileException {
    appendClient(findClient(entry).toBuilder().setRevoked(true).build());
  }

  private void appendClient(Client client) {
    clients.put(client.getId(), client);
    change.addActionsBuilder().setPutClient(client);
  }

  private Client findClient(SpecValue entry) throws InvalidFileException {
    String name = entry.getIdentifier();
    return clients.values().stream()
        .filter(client -> client.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> entry.createError("client " + name + " does not exist"));
  }

  private void setOperators(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("threshold", "public_keys"));
    List<ByteString> keys = new ArrayList<>();
    for (SpecValue key : entry.getItems("public_keys")) {
      keys.add(key.getPublicKey());
    }
    OperatorPolicy.Builder policy =
        keys.isEmpty() ? operators.toBuilder() : OperatorPolicy.newBuilder().addAllPublicKeys(keys);
    appendOperators(
        entry,
        policy.setThreshold(
            entry.getField("threshold").getInteger(1, policy.getPublicKeysCount())));
  }

  private void rotateOperatorKey(SpecValue entry) throws InvalidFileException {
    entry.checkKeys(List.of("index", "public_key"));
    appendOperators(
        entry,
        operators.toBuilder()
            .setPublicKeys(
                entry.getField("index").getInteger(0, operators.getPublicKeysCount() - 1),
                entry.getField("public_key").getPublicKey()));
  }

  private void appendOperators(SpecValue entry, OperatorPolicy.Builder policy)
      throws InvalidFileException {
    operators = policy.build();
    try {
      GenesisValidator.validateOperators(operators);
    } catch (InvalidMessageException e) {
      throw entry.createError(String.valueOf(e.getMessage()));
    }
    change.addActionsBuilder().setSetOperators(operators);
  }

  private void setService(SpecValue entry) throws InvalidFileException {
    ServiceVersion active = current.standing().getService();
    ServiceVersion version = ServiceSpec.readService(entry, active.getSettingsList()).version();
    if (!version.getName().equals(active.getName())) {
      throw entry.createError(
          "the service is '%s', but the stored data is that of '%s'"
              .formatted(version.getName(), active.getName()));
    }
    change.addActionsBuilder().setSetService(version);
  }
}
