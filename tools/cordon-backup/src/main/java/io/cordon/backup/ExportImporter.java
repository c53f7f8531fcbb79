package io.cordon.backup;

import static io.cordon.backup.ExportFormat.removeField;
import static io.cordon.backup.ExportFormat.removeLong;

import com.google.protobuf.ByteString;
import io.cordon.api.ObjectRouter;
import io.cordon.api.ServiceCodec;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.execution.ServiceEntries.HashedEntry;
import io.cordon.gateway.Json;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Client;
import io.cordon.setup.ClusterSpec;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Rebuilds the entries and the clients that {@link RecordExporter} wrote. It executes nothing. */
final class ExportImporter implements LineImporter {
  private final ClusterSpec clusterSpec;
  private final boolean hasNewOperators;
  private final ServiceCodec codec;
  private final int objectCount;
  private final long retentionMs;
  private final NavigableMap<Integer, Client> clientsById = new TreeMap<>();
  private long formatVersion;
  private long exportedObjectCount;
  private long logTimeMs;
  private long lineCount;
  private boolean hasEnded;

  ExportImporter(ClusterSpec spec, boolean hasNewOperators) {
    clusterSpec = spec;
    this.hasNewOperators = hasNewOperators;
    codec = spec.getService().getCodec();
    objectCount = spec.getObjectCount();
    retentionMs = spec.getService().findRetentionMs().orElse(0);
  }

  @Override
  public OptionalInt routeLine(Map<String, Object> line) {
    if (hasEnded) {
      throw new IllegalArgumentException("the export continues after its line of kind 'end'");
    }
    String kind = removeField(line, ExportFormat.KIND, String.class);
    if (kind.equals("header") != (++lineCount == 1)) {
      throw new IllegalArgumentException(
          "kind is '" + kind + "', but an export has exactly one 'header', as its first line");
    }
    switch (kind) {
      case "record" -> {
        return OptionalInt.of(
            ObjectRouter.getObjectIndex(codec.importRecord(line).routingKey(), objectCount));
      }
      case "entry" -> {
        return OptionalInt.of(removeObject(line));
      }
      case "header" -> readHeader(line);
      case "client" -> addClient(ExportFormat.removeClient(line));
      case "end" -> readEnd(line);
      default -> throw new IllegalArgumentException("kind '" + kind + "' is unknown");
    }
    if (!line.isEmpty()) {
      throw new IllegalArgumentException("unexpected fields " + line.keySet());
    }
    return OptionalInt.empty();
  }

  @Override
  public void checkComplete() {
    if (!hasEnded) {
      throw new IllegalArgumentException("is truncated: it has no line of kind 'end'");
    }
    if (clientsById.isEmpty()) {
      throw new IllegalArgumentException("has no line of kind 'client'");
    }
  }

  @Override
  public void applyLine(Map<String, Object> line, OfflineObject target) {
    List<HashedEntry> entries =
        "record".equals(line.remove(ExportFormat.KIND))
            ? codec.importRecord(line).entries().stream().map(HashedEntry::hashEntry).toList()
            : List.of(readEntry(line));
    for (HashedEntry entry : entries) {
      if (!target.addEntry(entry)) {
        throw new IllegalArgumentException("the line repeats an id or a key hash");
      }
    }
  }

  @Override
  public ObjectState buildState(OfflineObject target) {
    return StateMigration.migrateState(target.commitState(), clusterSpec.getService(), logTimeMs);
  }

  @Override
  public void configureCluster(ClusterSpec spec, Consumer<String> progress) {
    spec.setRestoredClients(clientsById).setStartTime(logTimeMs, System.currentTimeMillis());
    progress.accept(
        "The clients are those of the export, not of the spec; existing client keys stay valid.");
    if (formatVersion == 1) {
      progress.accept(
          "An export of format_version 1 lists no retired key and no jar, so the spec's hosts, operators and jar are not checked; export the backup again to check them.");
    }
  }

  private void readHeader(Map<String, Object> line) {
    formatVersion = removeLong(line, "format_version");
    if (formatVersion < 1 || formatVersion > ExportFormat.FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "format_version is %d, expected 1 to %d"
              .formatted(formatVersion, ExportFormat.FORMAT_VERSION));
    }
    if (formatVersion > 1) {
      ExportFormat.removeKeys(line).applyToSpec(clusterSpec, hasNewOperators);
      checkJarDigest(removeField(line, "service_jar_digest", String.class));
    } else if (!clusterSpec.hasExplicitService()) {
      throw new IllegalArgumentException(
          "format_version 1 does not record whether the cluster ran a jar, and the spec has no service; add 'service: {name: prescriptions}' for the built-in one, or 'service: {jar: FILE}', with the cluster's settings");
    } else if (!hasNewOperators && clusterSpec.hasPublicKeys()) {
      throw new IllegalArgumentException(
          "format_version 1 lists no retired key, so the spec's host and operator keys cannot be checked; export the backup again, or confirm with --new-operators that none of them was rotated, removed or excluded");
    }
    String service = removeField(line, "service", String.class);
    if (!service.equals(codec.getServiceName())) {
      throw new IllegalArgumentException(
          "service is '%s', but the spec has '%s'".formatted(service, codec.getServiceName()));
    }
    long exportedRetentionMs = removeLong(line, "retention_ms");
    if (exportedRetentionMs > retentionMs) {
      throw new IllegalArgumentException(
          "retention_ms is %d, but the spec's service would delete records after %d ms; raise its retention setting"
              .formatted(exportedRetentionMs, retentionMs));
    }
    removeField(line, "cluster_id", String.class);
    logTimeMs = removeLong(line, "log_time_ms");
    exportedObjectCount = removeLong(line, "object_count");
  }

  /** Jars with other rules can have the same service name, even that of a built-in service. */
  private void checkJarDigest(String exportedDigest) {
    String digest = Digests.formatHex(clusterSpec.getService().version().getJarDigest());
    if (!digest.equalsIgnoreCase(exportedDigest)) {
      throw new IllegalArgumentException(
          "service_jar_digest is '%s', but the spec's service has '%s' ('' is the built-in service); give the spec the exported cluster's service, as 'cordon spec export' does"
              .formatted(exportedDigest, digest));
    }
  }

  private void addClient(Client client) {
    if (client.getId() < 0 || clientsById.put(client.getId(), client) != null) {
      throw new IllegalArgumentException(
          "client id " + client.getId() + " is negative or repeated");
    }
  }

  private void readEnd(Map<String, Object> line) {
    long expectedCount = removeLong(line, "line_count");
    if (expectedCount != lineCount) {
      throw new IllegalArgumentException(
          "line_count is %d, but the export has %d lines".formatted(expectedCount, lineCount));
    }
    hasEnded = true;
  }

  private int removeObject(Map<String, Object> line) {
    if (exportedObjectCount != objectCount) {
      throw new IllegalArgumentException(
          "an entry has no routing key, so the new cluster needs the export's %d objects, not %d"
              .formatted(exportedObjectCount, objectCount));
    }
    int object = removeField(line, "entry_object", Integer.class);
    if (object < 0 || object >= objectCount) {
      throw new IllegalArgumentException(
          "entry_object is %d, expected 0 to %d".formatted(object, objectCount - 1));
    }
    return object;
  }

  /** Only entry_value is stored, so an edit of a readable field would silently have no effect. */
  private HashedEntry readEntry(Map<String, Object> line) {
    int object = removeObject(line);
    HashedEntry entry =
        new HashedEntry(
            ByteString.copyFrom(
                HexFormat.of().parseHex(removeField(line, "entry_key_hash", String.class))),
            ExportFormat.removeBytes(line, "entry_value"),
            removeLong(line, "entry_expiry_ms"));
    if (formatVersion > 1
        && removeLong(line, "entry_checksum") != ExportFormat.computeChecksum(object, entry)) {
      throw new IllegalArgumentException(
          "entry_checksum does not match; a line of kind 'entry' cannot be edited");
    }
    // Parsing the description gives its numbers the same Java types as those of the line.
    if (!line.equals(
        JsonLines.parseLine(
            Json.encodeTree(Json.convertToTree(codec.describeValue(entry.value())))))) {
      throw new IllegalArgumentException(
          "the fields differ from those in entry_value; a line of kind 'entry' cannot be edited");
    }
    return entry;
  }
}
