package io.cordon.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.api.ServiceCodec;
import io.cordon.execution.ServiceEntries.HashedEntry;
import io.cordon.gateway.Json;
import io.cordon.protocol.crypto.Digests;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Writes a backup as JSON Lines. */
final class RecordExporter {
  private final BackupDirectory backups;
  private final CertifiedSnapshot snapshot;
  private final ServiceCodec codec;
  private final ServiceSpec service;
  private final OptionalLong retentionMs;
  private final OutputStream output;
  private long lineCount;

  /** {@code service} is the version in {@code snapshot}, which is the backup's newest. */
  RecordExporter(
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
  long exportBackup(Path scratchDirectory, Consumer<String> progress) throws IOException {
    RecordScanner scanner =
        new RecordScanner(
            backups, snapshot, service, snapshot.getStatement().getLogTimeMs(), scratchDirectory);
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
        scanner.scanObject(object, createVisitor(object), progress);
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

  private RecordScanner.Visitor<byte[]> createVisitor(int object) {
    return new RecordScanner.Visitor<>() {
      @Override
      public byte[] convertRecord(Map<String, Object> record) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put(ExportFormat.KIND, "record");
        fields.putAll(record);
        return Json.encodeLine(fields);
      }

      @Override
      public void addRecord(byte[] line) throws IOException {
        output.write(line);
        lineCount++;
      }

      @Override
      public void addEntry(HashedEntry entry) {
        exportEntry(entry, object);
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
