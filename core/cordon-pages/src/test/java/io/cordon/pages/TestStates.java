package io.cordon.pages;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.NodeCache;
import io.cordon.execution.NodePosition;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.execution.PageStore;
import io.cordon.execution.StateBuilder;
import io.cordon.execution.StateScrubber;
import io.cordon.execution.StoredStates;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ServiceVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Builds, changes and verifies states through the public interfaces. */
final class TestStates {
  /** The payload is a key and a seed, from which the value or a deletion follows. */
  static final Service WRITER =
      new Service() {
        @Override
        public String getName() {
          return "writer";
        }

        @Override
        public byte[] execute(ServiceContext context, byte[] payload) {
          ByteBuffer input = ByteBuffer.wrap(payload);
          byte[] key = encodeKey(input.getInt());
          Random random = new Random(input.getLong());
          if (random.nextInt(4) == 0) {
            context.delete(key);
          } else {
            byte[] value = new byte[random.nextInt(random.nextInt(30) == 0 ? 5000 : 400)];
            random.nextBytes(value);
            context.put(key, value);
          }
          return key;
        }
      };

  private TestStates() {}

  static byte[] encodeKey(int key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
  }

  static ObjectState buildState(int keyCount) {
    StateBuilder builder = new StateBuilder();
    IntStream.range(0, keyCount).forEach(key -> builder.put(encodeKey(key), new byte[200]));
    return builder.buildState();
  }

  static ObjectState applyRandomWrites(
      ObjectState state, Random random, int keyCount, int writeCount) {
    OfflineObject object = new OfflineObject(state);
    for (int index = 0; index < writeCount; index++) {
      ByteBuffer payload =
          ByteBuffer.allocate(12).putInt(random.nextInt(keyCount)).putLong(random.nextLong());
      object.executeCall(
          WRITER,
          new OfflineObject.Call(
              ServiceVersion.getDefaultInstance(),
              Client.getDefaultInstance(),
              0,
              1,
              0,
              ByteString.copyFrom(payload.array())));
    }
    return object.commitState();
  }

  /** Scrubs the version {@code root} in many steps. */
  static List<NodePosition> listDamagedPositions(PageStore store, ByteString root) {
    StateScrubber scrubber = new StateScrubber(new StoredStates(store, new NodeCache(0)));
    List<NodePosition> positions = new ArrayList<>();
    StateScrubber.Step step;
    do {
      step = scrubber.verifyNextRecords(root, 10_000);
      step.failures().forEach(failure -> positions.add(failure.getPosition()));
    } while (!step.isLast());
    return positions;
  }

  static void assertVersionsIntact(PageStore store) {
    store.listRoots().forEach(root -> assertThat(listDamagedPositions(store, root)).isEmpty());
  }

  static void retainLastVersions(PageStore store, int count) {
    store.listRoots().reversed().stream().skip(count).forEach(store::deleteVersion);
  }
}
