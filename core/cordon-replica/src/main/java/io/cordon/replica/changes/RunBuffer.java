package io.cordon.replica.changes;

import com.google.protobuf.ByteString;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.replica.proto.ChangeRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Groups the blocks of one write into runs. */
final class RunBuffer {
  /** A read of one block reads its whole run. */
  private static final int FULL_RUN_BYTES = 32 << 10;

  private static final class ObjectRuns {
    final List<ChangeRun.Builder> runs = new ArrayList<>();
    long firstHeight = Long.MAX_VALUE;
    long nextSequence;
    int lastRunBytes;
  }

  private final Map<Integer, ObjectRuns> executedRunsByObject = new TreeMap<>();
  private final Map<Integer, ObjectRuns> copiedRunsByObject = new TreeMap<>();
  private final Map<Integer, Long> firstHeightsByShard = new HashMap<>();
  private long byteCount;

  /** {@code shard} is the one whose replay computes the block again. */
  void addExecutedBlock(int shard, EncodedBlock encoded) {
    firstHeightsByShard.merge(shard, encoded.block().getHeight(), Math::min);
    addBlock(encoded, /* executed= */ true);
  }

  void addBlock(EncodedBlock encoded, boolean executed) {
    ChangeBlock block = encoded.block();
    ObjectRuns entry =
        getRunsByObject(executed).computeIfAbsent(block.getObject(), _ -> new ObjectRuns());
    if (entry.nextSequence != block.getSequence() || entry.lastRunBytes >= FULL_RUN_BYTES) {
      entry.runs.add(
          ChangeRun.newBuilder()
              .setObject(block.getObject())
              .setFirstSequence(block.getSequence()));
      entry.lastRunBytes = 0;
    }
    ByteString encoding = encoded.encoding();
    entry.runs.getLast().addBlocks(encoding).setLastTimeMs(block.getLogTimeMs());
    entry.firstHeight = Math.min(entry.firstHeight, block.getHeight());
    entry.nextSequence = block.getSequence() + 1;
    entry.lastRunBytes += encoding.size();
    byteCount += encoding.size();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the lowest height of the blocks that the shard has executed, or the largest long. */
  long getFirstHeight(int shard) {
    return firstHeightsByShard.getOrDefault(shard, Long.MAX_VALUE);
  }

  /** Returns whether one of {@code objects} has a copied block, or one up to {@code maxHeight}. */
  boolean hasBlockOf(ObjectSet objects, long maxHeight) {
    return copiedRunsByObject.keySet().stream().anyMatch(objects::contains)
        || executedRunsByObject.entrySet().stream()
            .anyMatch(
                runs ->
                    runs.getValue().firstHeight <= maxHeight && objects.contains(runs.getKey()));
  }

  Stream<ChangeRun> streamRuns(int object) {
    return Stream.of(executedRunsByObject, copiedRunsByObject)
        .flatMap(runsByObject -> Stream.ofNullable(runsByObject.get(object)))
        .flatMap(RunBuffer::buildRuns);
  }

  List<ChangeRun> listRuns(boolean executed) {
    return getRunsByObject(executed).values().stream().flatMap(RunBuffer::buildRuns).toList();
  }

  private Map<Integer, ObjectRuns> getRunsByObject(boolean executed) {
    return executed ? executedRunsByObject : copiedRunsByObject;
  }

  private static Stream<ChangeRun> buildRuns(ObjectRuns entry) {
    return entry.runs.stream().map(ChangeRun.Builder::build);
  }
}
