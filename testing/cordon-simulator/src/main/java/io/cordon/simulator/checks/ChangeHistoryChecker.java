package io.cordon.simulator.checks;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.node.Node;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.ChangeRun;
import io.cordon.replica.proto.ReplicaRecord;
import io.cordon.replica.proto.SnapshotManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the durable change files of the correct hosts with the writes of the sequential replay.
 * It assumes that no block expires during the run.
 */
public final class ChangeHistoryChecker {
  private static final long CHECK_INTERVAL_MS = 2_000;
  private static final int RECORD_HEADER_BYTES = 8;

  private final SimulatedCluster cluster;
  private final ShardHistories histories;
  private final IntPredicate correctDomain;
  private final int objectCount;

  ChangeHistoryChecker(
      SimulatedCluster cluster, ShardHistories histories, IntPredicate correctDomain) {
    this.cluster = cluster;
    this.histories = histories;
    this.correctDomain = correctDomain;
    objectCount = cluster.getTestCluster().getIdentity().getObjectCount();
  }

  /** From now on, a copy that reports a complete history needs every block up to its snapshot. */
  public void startChecks() {
    streamCorrectHosts().filter(SimulatedHost::isRunning).forEach(this::checkCompleteCopies);
    cluster.getScheduler().scheduleMs(CHECK_INTERVAL_MS, this::startChecks);
  }

  /**
   * Returns null if every running correct holder stores every block durably. With {@code
   * allowsLoss}, it ignores the blocks up to the last one that no correct host has.
   */
  public @Nullable String findProblem(boolean allowsLoss) {
    List<SimulatedHost> hosts = streamCorrectHosts().filter(SimulatedHost::isRunning).toList();
    List<List<BitSet>> heightsByHost = hosts.stream().map(this::readDurableHeights).toList();
    for (int object = 0; object < objectCount; object++) {
      BitSet expected = listChangeHeights(object);
      BitSet lost = (BitSet) expected.clone();
      for (List<BitSet> heights : heightsByHost) {
        lost.andNot(heights.get(object));
      }
      if (!lost.isEmpty() && !allowsLoss) {
        return "no correct host stores the blocks of object %d at heights %s"
            .formatted(object, lost);
      }
      expected.clear(0, lost.length());
      for (int index = 0; index < hosts.size(); index++) {
        if (findCopyProblem(hosts.get(index), object, expected, heightsByHost.get(index))
            instanceof String problem) {
          return problem;
        }
      }
    }
    return null;
  }

  private @Nullable String findCopyProblem(
      SimulatedHost host, int object, BitSet expected, List<BitSet> heightsByObject) {
    BitSet missing = (BitSet) expected.clone();
    missing.andNot(heightsByObject.get(object));
    for (ReplicaStatus copy : listCopies(host)) {
      if (copy.getShard() == histories.getLineage().getOwner(object)
          && copy.getChangeHistory() != ChangeHistoryState.CHANGE_HISTORY_STATE_UNSPECIFIED
          && (!missing.isEmpty()
              || copy.getChangeHistory() == ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING)) {
        return "host %d reports %s for object %d, and lacks the blocks at heights %s"
            .formatted(host.getIndex(), copy.getChangeHistory(), object, missing);
      }
    }
    return null;
  }

  private void checkCompleteCopies(SimulatedHost host) {
    List<BitSet> heightsByObject = readDurableHeights(host);
    for (ReplicaStatus copy : listCopies(host)) {
      if (copy.getChangeHistory() == ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE) {
        long height = Math.min(readSnapshotHeight(host, copy), copy.getExecutedHeight());
        for (int object : histories.getLineage().getObjects(copy.getShard()).stream().toArray()) {
          BitSet missing = listChangeHeights(object).get(0, (int) height + 1);
          missing.andNot(heightsByObject.get(object));
          Invariant.CHANGE_HISTORY_IS_DURABLE.checkCondition(
              missing.isEmpty(),
              "host %d reports the complete history of object %d, but lacks the blocks at heights %s",
              host.getIndex(),
              object,
              missing);
        }
      }
    }
  }

  private Stream<SimulatedHost> streamCorrectHosts() {
    return cluster.getHosts().stream().filter(host -> correctDomain.test(host.getDomain()));
  }

  private static List<ReplicaStatus> listCopies(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus().getReplicasList();
  }

  private BitSet listChangeHeights(int object) {
    BitSet heights = new BitSet();
    for (Result change : histories.listChanges(object)) {
      heights.set((int) change.getHeight());
    }
    return heights;
  }

  /**
   * The host can also have a retired copy with a later snapshot, which says nothing about the
   * blocks that {@code copy} computes again after a crash. Both stores use one key for a copy.
   */
  private static long readSnapshotHeight(SimulatedHost host, ReplicaStatus copy) {
    long height = 0;
    for (StorageKey key : host.getSnapshotStorage().listKeys(Table.REPLICA_STATE)) {
      SnapshotManifest snapshot =
          Messages.parseTrusted(
              SnapshotManifest.parser(), host.getSnapshotStorage().getExisting(key));
      boolean isOtherCopy =
          host.getLogStorage().get(key) instanceof ByteString record
              && Messages.parseTrusted(ReplicaRecord.parser(), record).getReplicaId()
                  != copy.getReplicaId();
      if (snapshot.getShard() == copy.getShard() && !isOtherCopy) {
        height = Math.max(height, snapshot.getCheckpoint().getHeight());
      }
    }
    return height;
  }

  /** Returns for each object the heights of the blocks that a crash would leave. */
  private List<BitSet> readDurableHeights(SimulatedHost host) {
    List<BitSet> heights = IntStream.range(0, objectCount).mapToObj(_ -> new BitSet()).toList();
    try (StoreFiles files = host.getChangeDisk().files.copyDurableFiles(0)) {
      for (Map.Entry<String, Long> file : files.listFiles().entrySet()) {
        if (file.getKey().endsWith(".blocks")) {
          addHeights(files.readBytes(file.getKey(), 0, file.getValue().intValue()), heights);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return heights;
  }

  private static void addHeights(byte[] bytes, List<BitSet> heightsByObject) throws IOException {
    for (int offset = 0; offset < bytes.length; ) {
      int length = ByteBuffer.wrap(bytes).getInt(offset);
      ChangeRun run = ChangeRun.parser().parseFrom(bytes, offset + RECORD_HEADER_BYTES, length);
      for (ByteString block : run.getBlocksList()) {
        heightsByObject.get(run.getObject()).set((int) ChangeBlock.parseFrom(block).getHeight());
      }
      offset += RECORD_HEADER_BYTES + length;
    }
  }
}
