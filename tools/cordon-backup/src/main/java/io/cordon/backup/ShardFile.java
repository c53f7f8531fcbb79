package io.cordon.backup;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectSummary;
import io.cordon.execution.ShardStateWriter;
import io.cordon.manager.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** The state file of a shard that has a directory of objects. */
record ShardFile(Path path, ByteString root, int chunkCount) {
  /** Replaces the objects' state files in {@code directory} with the shard's, by streaming them. */
  static ShardFile mergeObjects(Path directory, int shard, Map<Integer, ByteString> rootsByObject)
      throws IOException {
    Map<Integer, ObjectSummary> summaries = new TreeMap<>();
    for (Map.Entry<Integer, ByteString> root : rootsByObject.entrySet()) {
      Path file = StateFile.getPath(directory, root.getKey());
      summaries.put(root.getKey(), StateFile.readSummary(file, root.getValue()));
    }
    ShardStateWriter writer =
        new ShardStateWriter(
            summaries, object -> StateFile.createReader(StateFile.getPath(directory, object)));
    Path path = StateFile.getShardPath(directory, shard, /* hasObjectDirectories= */ true);
    StateFile.writeShardState(path, writer);
    for (int object : rootsByObject.keySet()) {
      Files.delete(StateFile.getPath(directory, object));
    }
    return new ShardFile(path, writer.getRoot(), writer.getChunkCount());
  }
}
