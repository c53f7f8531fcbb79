package io.cordon.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.ObjectRouter;
import io.cordon.api.ServiceCodec;
import io.cordon.api.StoredRecord;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceEntries;
import io.cordon.execution.ServiceEntries.HashedEntry;
import io.cordon.gateway.Json;
import io.cordon.protocol.crypto.Digests;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Writes a backup as JSON Lines. Every entry that the service can read is exported exactly once: in
 * a record from which the codec reproduces it, or else as bytes.
 */
public final class RecordExporter {
  private final BackupDirectory backups;
  private final CertifiedSnapshot snapshot;
  private final ServiceCodec codec;
  private final ServiceSpec service;
  private final OptionalLong retentionMs;
  private final OutputStream output;
  private long lineCount;

  /** {@code service} is the version in {@code snapshot}, which is the backup's newest. */
  public RecordExporter(
      BackupDirectory backups,
      CertifiedSnapshot snapshot,
      ServiceSpec service,
      OutputStream output) {
    this.backups = backups;
    this.snapshot = snapshot;
    this.output = output;
    codec = service.getCodec();
    this.service = service;
    retentionMs = service.withCurrentRevision().findRetentionMs();
  }

  /** Verifies and exports one object at a time, and returns the number of lines. */
  public long exportBackup(Consumer<String> progress) throws IOException {
    int objectCount = backups.cluster().getObjectCount();
    try {
      writeLine(
          "header",
          Json.createObject()
              .put("format_version", ExportFormat.FORMAT_VERSION)
              .put("cluster_id", Digests.formatHex(backups.cluster().getClusterId()))
              .put("log_time_ms", snapshot.getStatement().getLogTimeMs())
              .put("object_count", objectCount)
              .put("service", codec.getServiceName())
              .put("service_jar_digest", Digests.formatHex(service.version().getJarDigest()))
              .put("retention_ms", retentionMs.orElse(0))
              .setAll(
                  ExportFormat.formatKeys(
                      snapshot.describeCluster(backups.cluster().getGenesis()).collectKeys())));
      snapshot
          .listClients(backups.cluster().getGenesis())
          .values()
          .forEach(client -> writeLine("client", ExportFormat.formatClient(client)));
      for (int object : backups.listObjects()) {
        long previousLineCount = lineCount;
        ObjectBackup backup = backups.readObject(object);
        backup.describeUncertifiedState().ifPresent(progress);
        exportObject(object, backup.state());
        progress.accept(
            "[%d/%d] object %d: %d lines"
                .formatted(object + 1, objectCount, object, lineCount - previousLineCount));
      }
      writeLine("end", Json.createObject().put("line_count", lineCount + 1));
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    return lineCount;
  }

  private void exportObject(int object, ObjectState state) throws IOException {
    ServiceEntries entries =
        new ServiceEntries(
            StateMigration.migrateBackupState(state, service, snapshot),
            snapshot.getStatement().getLogTimeMs(),
            retentionMs);
    Set<ByteString> exportedKeyHashes = new HashSet<>();
    OrderedBatch batch = new OrderedBatch();
    entries.visitEntries(
        entry -> {
          try {
            batch.addTask(
                entry.value().length,
                () -> convertRecord(entry, object, entries, exportedKeyHashes));
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          }
        });
    batch.runTasks();
    entries.visitEntries(
        entry -> {
          if (!exportedKeyHashes.contains(entry.keyHash())) {
            exportEntry(entry, object);
          }
        });
  }

  /** Only the continuation uses {@code exportedKeyHashes} and the output. */
  private OrderedBatch.Continuation convertRecord(
      HashedEntry entry, int object, ServiceEntries entries, Set<ByteString> exportedKeyHashes) {
    Map<String, Object> record = codec.exportRecord(entry.value(), entries::findValue).orElse(null);
    if (record == null || record.containsKey(ExportFormat.KIND)) {
      return () -> {};
    }
    StoredRecord stored;
    try {
      stored = codec.importRecord(record);
    } catch (IllegalArgumentException _) {
      // The import would refuse the record, so its entries are exported as bytes.
      return () -> {};
    }
    List<HashedEntry> imported = stored.entries().stream().map(HashedEntry::hashEntry).toList();
    if (ObjectRouter.getObjectIndex(stored.routingKey(), backups.cluster().getObjectCount())
            != object
        || !imported.stream().allMatch(entries::containsEntry)) {
      return () -> {};
    }
    List<ByteString> keyHashes = imported.stream().map(HashedEntry::keyHash).toList();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put(ExportFormat.KIND, "record");
    fields.putAll(record);
    byte[] line = Json.encodeLine(fields);
    return () -> {
      if (Collections.disjoint(exportedKeyHashes, keyHashes)) {
        exportedKeyHashes.addAll(keyHashes);
        output.write(line);
        lineCount++;
      }
    };
  }

  private void exportEntry(HashedEntry entry, int object) {
    writeLine(
        "entry",
        ((ObjectNode) Json.convertToTree(codec.describeValue(entry.value())))
            .put("entry_object", object)
            .put("entry_key_hash", Digests.formatHex(entry.keyHash()))
            .put("entry_expiry_ms", entry.expiresAtMs())
            .put("entry_value", Base64.getEncoder().encodeToString(entry.value()))
            .put("entry_checksum", ExportFormat.computeChecksum(object, entry)));
  }

  private void writeLine(String kind, ObjectNode fields) {
    ObjectNode line = Json.createObject().put(ExportFormat.KIND, kind);
    try {
      output.write(Json.encodeTree(line.setAll(fields)));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    lineCount++;
  }
}
