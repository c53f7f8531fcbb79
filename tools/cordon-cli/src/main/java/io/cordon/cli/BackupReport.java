package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.backup.ObjectBackup;
import io.cordon.gateway.Json;
import io.cordon.protocol.crypto.Digests;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The progress and summary of a pass over a backup's objects. */
final class BackupReport {
  private final OutputOptions output;
  private final int objectCount;
  private final ObjectNode report = Json.createObject().put("valid", true).put("kind", "backup");
  private final ArrayNode entries = report.putArray("objects");
  private final List<Integer> uncertifiedObjects = new ArrayList<>();
  private long byteCount;

  BackupReport(OutputOptions output, List<Integer> objects) {
    this.output = output;
    objectCount = objects.size();
  }

  synchronized void addObject(ObjectBackup backup) {
    long logTimeMs = backup.snapshot().getStatement().getLogTimeMs();
    byteCount += backup.byteCount();
    entries
        .addObject()
        .put("object", backup.object())
        .put("height", backup.getHeight())
        .put("state_root", Digests.formatHex(backup.root()))
        .put("byte_count", backup.byteCount())
        .put("certified", backup.uncertified() == null)
        .put("certified_at_ms", logTimeMs);
    if (backup.uncertified() != null) {
      uncertifiedObjects.add(backup.object());
    }
    output.printProgress(
        "[%d/%d] object %d: height %d, %d bytes, %s"
            .formatted(
                entries.size(),
                objectCount,
                backup.object(),
                backup.getHeight(),
                backup.byteCount(),
                backup.uncertified() == null
                    ? "certified at " + Instant.ofEpochMilli(logTimeMs)
                    : "not certified"));
    backup.describeUncertifiedState().ifPresent(output::printProgress);
  }

  void printSummary(String label) {
    String warning =
        uncertifiedObjects.isEmpty() ? "" : " Objects " + uncertifiedObjects + " are UNCERTIFIED.";
    output.printReport(
        report.put("byte_count", byteCount),
        List.of("%s: %d objects, %d bytes.%s".formatted(label, objectCount, byteCount, warning)));
  }
}
