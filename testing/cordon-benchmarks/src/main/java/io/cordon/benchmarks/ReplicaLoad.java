package io.cordon.benchmarks;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.execution.StateBuilder;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/** A replica of 100 MB that overwrites two random records a batch, and retains its history. */
public final class ReplicaLoad implements Service {
  private static final int RECORD_COUNT = 500_000;
  private static final int VALUE_BYTES = 158;
  private static final int REQUESTS_PER_BATCH = 2;
  private static final int REQUEST_TIMEOUT_MS = 5_000;
  private static final int HEIGHTS_PER_CHECKPOINT = 50;
  private static final int RETAINED_CHECKPOINTS = 3;
  private static final int RETAINED_HEIGHTS = 20_000;

  private final ClusterIdentity identity = TestCluster.newBuilder().build().getIdentity();
  private final ClientDirectory clients =
      new ClientDirectory(identity.getGenesis(), identity.getInitialConfig());
  private final BatchExecutor executor =
      new BatchExecutor(identity, RequestAuthenticator.createForVerifiedRequests(identity));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Deque<ObjectState> checkpoints = new ArrayDeque<>();
  private final Deque<List<Object>> history = new ArrayDeque<>();
  private ObjectState state;
  private long height;

  public ReplicaLoad() {
    StateBuilder builder = new StateBuilder();
    byte[] value = new byte[VALUE_BYTES];
    for (int index = 0; index < RECORD_COUNT; index++) {
      builder.put(Digests.encodeLong(index).toByteArray(), value);
    }
    state = builder.buildState();
  }

  public void executeBatch() {
    long logTimeMs = ReferenceLog.getLogTimeMs(++height);
    Batch.Builder batch = Batch.newBuilder();
    for (int index = 0; index < REQUESTS_PER_BATCH; index++) {
      ByteString key = Digests.encodeLong(random.nextInt(RECORD_COUNT));
      batch
          .addRequestsBuilder()
          .setRequest(
              Request.newBuilder()
                  .setRequestId(Digests.encodeLong(random.nextLong()))
                  .setDeadlineMs(logTimeMs + REQUEST_TIMEOUT_MS)
                  .setPayload(key));
    }
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setHeight(height)
            .setLogTimeMs(logTimeMs)
            .setConfigDigest(clients.getConfigDigest())
            .build();
    ExecutedBatch executed = executor.executeBatch(state, entry, batch.build(), clients, this);
    state = executed.state();
    retainItem(history, List.of(entry, executed.header()), RETAINED_HEIGHTS);
    if (height % HEIGHTS_PER_CHECKPOINT == 0) {
      retainItem(checkpoints, state, RETAINED_CHECKPOINTS);
    }
  }

  @Override
  public String getName() {
    return "overwrite";
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    context.put(payload, context.get(payload).orElseThrow());
    return payload;
  }

  private static <T> void retainItem(Deque<T> items, T item, int limit) {
    items.addLast(item);
    if (items.size() > limit) {
      items.removeFirst();
    }
  }
}
