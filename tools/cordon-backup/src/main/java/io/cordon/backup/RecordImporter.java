package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.manager.StateFile;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.setup.ClusterSpec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds state files from requests or from an export. It first partitions the lines by object on
 * disk, so that it builds one object at a time, whatever their order.
 */
public final class RecordImporter {

  private final Path file;
  private final ClusterSpec spec;
  private final boolean hasNewOperators;
  private final Path stagingDirectory;
  private final long nowMs;
  private final Consumer<String> progress;
  private final Map<Integer, Integer> lineCountsByObject = new HashMap<>();

  private @Nullable LineImporter importer;

  /** {@code stagingDirectory} needs space for a copy of {@code file}, and receives the states. */
  public RecordImporter(
      Path file,
      ClusterSpec spec,
      boolean hasNewOperators,
      Path stagingDirectory,
      long nowMs,
      Consumer<String> progress) {
    this.file = file;
    this.spec = spec;
    this.hasNewOperators = hasNewOperators;
    this.stagingDirectory = stagingDirectory;
    this.nowMs = nowMs;
    this.progress = progress;
  }

  /**
   * Writes a {@link StateFile} for each object and returns their roots. It stops at a line that
   * does not take effect.
   */
  public List<ByteString> importFile(Decryption decryption) throws IOException {
    LineImporter selected = partitionLines(decryption);
    List<ByteString> roots = new ArrayList<>();
    for (int object = 0; object < spec.getObjectCount(); object++) {
      try (ScratchStore scratch = new ScratchStore(stagingDirectory);
          ScratchStore importerScratch = new ScratchStore(stagingDirectory)) {
        selected.startObject(importerScratch);
        roots.add(
            importObject(
                selected, object, new OfflineObject(ObjectState.EMPTY, scratch::limitMemory)));
      }
    }
    selected.configureCluster(spec, progress);
    return roots;
  }

  private LineImporter partitionLines(Decryption decryption) throws IOException {
    Map<Integer, DataOutputStream> partitions = new HashMap<>();
    OrderedBatch batch = createBatch("Read %d lines.");
    try {
      JsonLines.splitLines(
          file,
          decryption,
          (line, lineNumber) ->
              JsonLines.addParseTask(
                  batch,
                  file,
                  line,
                  lineNumber,
                  fields -> partitionLine(fields, line, lineNumber, partitions)));
      batch.runTasks();
    } finally {
      for (DataOutputStream partition : partitions.values()) {
        partition.close();
      }
    }
    if (importer == null) {
      throw new InvalidFileException(file, "has no records");
    }
    try {
      importer.checkComplete();
    } catch (IllegalArgumentException e) {
      throw new InvalidFileException(file, String.valueOf(e.getMessage()));
    }
    return importer;
  }

  private void partitionLine(
      Map<String, Object> fields,
      byte[] line,
      int lineNumber,
      Map<Integer, DataOutputStream> partitions)
      throws IOException {

    if (importer == null) {
      importer =
          fields.containsKey(ExportFormat.KIND) && !fields.containsKey("client")
              ? new ExportImporter(spec, hasNewOperators)
              : new RequestImporter(spec, nowMs);
    }
    OptionalInt route = importer.routeLine(fields);
    if (route.isPresent()) {
      int object = route.getAsInt();
      DataOutputStream partition = partitions.get(object);
      if (partition == null) {
        partition =
            new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(getPartitionFile(object))));
        partitions.put(object, partition);
      }
      partition.writeInt(lineNumber);
      partition.writeInt(line.length);
      partition.write(line);
      lineCountsByObject.merge(object, 1, Integer::sum);
    }
  }

  private ByteString importObject(LineImporter selected, int object, OfflineObject target)
      throws IOException {
    if (lineCountsByObject.get(object) instanceof Integer lineCount) {
      OrderedBatch batch =
          createBatch("object " + object + ": imported %d of " + lineCount + " lines");
      try (DataInputStream input =
          new DataInputStream(
              new BufferedInputStream(Files.newInputStream(getPartitionFile(object))))) {
        for (int index = 0; index < lineCount; index++) {
          int lineNumber = input.readInt();
          JsonLines.addParseTask(
              batch,
              file,
              input.readNBytes(input.readInt()),
              lineNumber,
              fields -> selected.applyLine(fields, target));
        }
        batch.runTasks();
      }
      Files.delete(getPartitionFile(object));
    }
    ObjectState state = selected.buildState(target);
    StateFile.writeState(StateFile.getPath(stagingDirectory, object), state);
    progress.accept(
        "[%d/%d] object %d: %d entries, %d bytes, root %s"
            .formatted(
                object + 1,
                spec.getObjectCount(),
                object,
                state.getEntryCount(),
                state.getByteCount(),
                Digests.formatHex(state.getRoot())));
    return state.getRoot();
  }

  private OrderedBatch createBatch(String progressFormat) {
    ProgressTimer timer = new ProgressTimer(progress);
    return new OrderedBatch(count -> timer.reportIfDue(() -> progressFormat.formatted(count)));
  }

  private Path getPartitionFile(int object) {
    return stagingDirectory.resolve("object-" + object + ".lines");
  }
}
