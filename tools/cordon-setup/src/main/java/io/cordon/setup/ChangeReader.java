package io.cordon.setup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.cluster.operator.GenesisValidator;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.Roster;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.SplitShard;
import java.io.IOException;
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
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Translates a change in YAML, or a list of new clients in CSV, which uses names and gives only
 * what differs, into the exact actions that operators sign. Errors name the file, line and cause.
 */
public final class ChangeReader {
  /** The cluster state that the change applies to. {@code clients} includes revoked ones. */
  public record CurrentState(
      int objectCount,
      Roster roster,
      GlobalState globalState,
      NavigableMap<Integer, Client> clients) {}

  private interface ActionReader {
    void readAction(SpecValue entry) throws IOException;
  }

  /** Log time follows any wall clock up to a confirmed time, so that time must be near. */
  public static final Duration MAX_CONFIRMATION_LEAD = Duration.ofHours(24);

  /** The list of any other action repeats that action. */
  private static final Set<String> KEY_LIST_ACTIONS = Set.of("set_responders", "set_registrars");

  private final CurrentState current;
  private final OperatorChange.Builder change = OperatorChange.newBuilder();
  private final MembershipActions membership;
  private final ClientActionReader clients;
  private final Map<String, ActionReader> readersByName = new LinkedHashMap<>();
  private OperatorPolicy operators;

  private ChangeReader(CurrentState current, @Nullable ClientKeyDirectory keyDirectory) {
    this.current = current;
    membership = new MembershipActions(current.roster(), change);
    clients =
        new ClientActionReader(
            current.clients().values(),
            current.globalState().getService().getRolesList(),
            keyDirectory,
            change);
    operators = current.globalState().getOperators();
    readersByName.put("add_domain", membership::addDomain);
    readersByName.put("remove_domain", membership::removeDomain);
    readersByName.put("readmit_domain", membership::readmitDomain);
    readersByName.put("add_host", membership::addHost);
    readersByName.put("remove_host", membership::removeHost);
    readersByName.put("move_host", membership::moveHost);
    readersByName.put("rotate_host_key", membership::rotateHostKey);
    readersByName.put("set_standbys", membership::setStandbys);
    readersByName.put("set_site", membership::setSite);
    readersByName.put("set_replicas", this::setReplicas);
    readersByName.put("split_shard", this::splitShard);
    readersByName.put("confirm_time", this::confirmTime);
    readersByName.put("freeze_object", this::freezeObject);
    readersByName.put("unfreeze_object", this::unfreezeObject);
    readersByName.put("enrol_client", clients::enrolClient);
    readersByName.put("update_client", clients::updateClient);
    readersByName.put("rotate_client_key", clients::rotateKey);
    readersByName.put("revoke_client", clients::revokeClient);
    readersByName.put("set_operators", this::setOperators);
    readersByName.put("rotate_operator_key", this::rotateOperatorKey);
    readersByName.put("set_service", this::setService);
    readersByName.put("lift_quarantine", this::liftQuarantine);
    readersByName.put(
        "set_responders",
        entry ->
            change
                .addActionsBuilder()
                .setSetResponders(SpecReader.readDelegateKeys(entry.getItems())));
    readersByName.put(
        "set_registrars",
        entry ->
            change
                .addActionsBuilder()
                .setSetRegistrars(SpecReader.readDelegateKeys(entry.getItems())));
  }

  /** {@code keyDirectory} supplies the keys of new clients that have no {@code public_key}. */
  public static OperatorChange readChange(
      Path file, CurrentState current, @Nullable ClientKeyDirectory keyDirectory)
      throws IOException {
    ChangeReader reader = new ChangeReader(current, keyDirectory);
    if (file.toString().matches("(?i).*\\.[ct]sv")) {
      List<SpecValue> rows = SpecFiles.readCsv(file, "name");
      if (rows.getLast().getField("name").getText().matches("(?i)totals?|sum")) {
        throw rows.getLast()
            .createError(
                "the last row looks like a total; delete it, or enrol a client of that name with enrol_client");
      }
      for (SpecValue row : rows) {
        reader.clients.enrolClient(row);
      }
    } else {
      SpecValue root = SpecFiles.readYaml(file);
      if (root.isScalar()) {
        throw root.createError(
            "the file must be a mapping of keys to values; a table of clients needs the suffix .csv or .tsv");
      }
      reader.readActions(root);
    }
    if (reader.change.getActionsCount() == 0) {
      throw new InvalidFileException(
          file, "the change has no actions, or only clients that are already enrolled");
    }
    return reader.change.setSequence(current.globalState().getOperatorSequence()).build();
  }

  /** Reads a list of actions, each a mapping from the action's name to its arguments. */
  private void readActions(SpecValue root) throws IOException {
    for (SpecValue item : root.getItems()) {
      item.checkKeys(List.copyOf(readersByName.keySet()));
      for (SpecValue action : item.getFields().values()) {
        boolean takesList = KEY_LIST_ACTIONS.contains(action.name());
        for (SpecValue entry : takesList ? List.of(action) : action.getItems()) {
          requireNonNull(readersByName.get(action.name())).readAction(entry);
        }
      }
    }
    membership.checkStandbys(root);
  }

  private void liftQuarantine(SpecValue entry) throws InvalidFileException {
    String name = entry.getIdentifier();
    if (current.globalState().getQuarantinesList().stream()
        .noneMatch(quarantine -> Quarantines.isLiftedBy(current.roster(), quarantine, name))) {
      throw entry.createError(
          "no quarantine has the name " + name + "; 'cordon status' lists them");
    }
    change.addActionsBuilder().setLiftQuarantine(name);
  }

  private void freezeObject(SpecValue entry) throws InvalidFileException {
    change.addActionsBuilder().setFreezeObject(entry.getInteger(0, current.objectCount() - 1));
  }

  private void unfreezeObject(SpecValue entry) throws InvalidFileException {
    change.addActionsBuilder().setUnfreezeObject(entry.getInteger(0, current.objectCount() - 1));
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
        readObjects(object).streamObjects().forEach(objects::add);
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

  private ObjectSet readObjects(SpecValue list) throws InvalidFileException {
    if (!list.getText().matches("[^-,]+[-,].*")) {
      return ObjectSet.ofObject(
          list.getInteger(0, current.objectCount() - 1, ", a list such as [0, 4-7], or 'all'"));
    }
    try {
      return ObjectLists.parseObjects(list.name(), list.getText(), current.objectCount());
    } catch (IllegalArgumentException e) {
      throw list.createError(String.valueOf(e.getMessage()));
    }
  }

  /** Without a {@code first_moved_object}, the caller selects one for a shard. */
  private void splitShard(SpecValue entry) throws InvalidFileException {
    if (entry.isScalar()
        || (entry.findField("object") == null) == (entry.findField("shard") == null)) {
      throw entry.createError("split_shard takes either {object: N} or {shard: N}");
    }
    int maxIndex = current.objectCount() - 1;
    SplitShard.Builder split = change.addActionsBuilder().getSplitShardBuilder();
    if (entry.findField("object") != null) {
      entry.checkKeys(List.of("object"));
      split.setObject(entry.getField("object").getInteger(0, maxIndex));
    } else {
      entry.checkKeys(List.of("shard", "first_moved_object"));
      split
          .setShard(entry.getField("shard").getInteger(0, maxIndex))
          .setFirstMovedObject(entry.getInteger("first_moved_object", 1, maxIndex, 0));
    }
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
    ServiceVersion active = current.globalState().getService();
    ServiceVersion version = ServiceSpec.readService(entry, active.getSettingsList()).version();
    if (!version.getName().equals(active.getName())) {
      throw entry.createError(
          "the service is '%s', but the stored data is that of '%s'"
              .formatted(version.getName(), active.getName()));
    }
    change.addActionsBuilder().setSetService(version);
    clients.setDeclaredRoles(version.getRolesList());
  }
}
