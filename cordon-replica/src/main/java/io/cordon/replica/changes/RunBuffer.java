package io.cordon.replica.changes;

import com.google.protobuf.ByteString;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.replica.proto.ChangeRun;
import java.util.ArrayList;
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
    boolean hasCopiedBlock;
    long nextSequence;
    int lastRunBytes;
  }

  private final Map<Integer, ObjectRuns> runsByObject = new TreeMap<>();
  private long byteCount;

  void addBlock(EncodedBlock encoded, boolean executed) {
    ChangeBlock block = encoded.block();
    ObjectRuns entry = runsByObject.computeIfAbsent(block.getObject(), _ -> new ObjectRuns());
    if (entry.nextSequence != block.getSequence() || entry.lastRunBytes >= FULL_RUN_BYTES) {
      entry.runs.add(
          ChangeRun.newBuilder()
              .setObject(block.getObject())
              .setFirstSequence(block.getSequence()));
      entry.lastRunBytes = 0;
    }
    ByteString encoding = encoded.encoding();
    entry.runs.getLast().addBlocks(encoding).setLastTimeMs(block.getLogTimeMs());
    if (executed) {
      entry.firstHeight = Math.min(entry.firstHeight, block.getHeight());
    } else {
      entry.hasCopiedBlock = true;
    }
    entry.nextSequence = block.getSequence() + 1;
    entry.lastRunBytes += encoding.size();
    byteCount += encoding.size();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the lowest height of the object's executed blocks, or {@link Long#MAX_VALUE}. */
  long getFirstHeight(int object) {
    return runsByObject.get(object) instanceof ObjectRuns entry
        ? entry.firstHeight
        : Long.MAX_VALUE;
  }

  boolean hasCopiedBlock(int object) {
    return runsByObject.get(object) instanceof ObjectRuns entry && entry.hasCopiedBlock;
  }

  Stream<ChangeRun> streamRuns(int object) {
    return Stream.ofNullable(runsByObject.get(object))
        .flatMap(entry -> entry.runs.stream())
        .map(ChangeRun.Builder::build);
  }

  List<ChangeRun> listRuns() {
    return runsByObject.keySet().stream().flatMap(this::streamRuns).toList();
  }
}
