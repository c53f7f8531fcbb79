package io.cordon.benchmarks.pages;

import static io.cordon.protocol.Invariants.checkInvariant;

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
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.commons.math3.distribution.IntegerDistribution;
import org.apache.commons.math3.distribution.UniformIntegerDistribution;
import org.apache.commons.math3.distribution.ZipfDistribution;

/**
 * One copy whose records are counters. A read returns one. A write increments it and a uniformly
 * drawn one, as a claim does. Every answer is compared with a model. It is for one thread, apart
 * from {@link #getState}.
 */
final class CopyLoad implements Service {
  /** With its key hash, expiry and length. */
  static final int RECORD_BYTES = 200;

  private static final int VALUE_BYTES = 158;
  private static final int COUNTER_OFFSET = Integer.BYTES;
  private static final int REQUEST_TIMEOUT_MS = 5_000;
  private static final double WRITE_SHARE = 0.7;
  private static final long CHECKPOINT_INTERVAL_MS = 1_000;
  private static final ClusterIdentity IDENTITY = TestCluster.newBuilder().build().getIdentity();

  private final ClientDirectory clients =
      new ClientDirectory(IDENTITY.getGenesis(), IDENTITY.getInitialConfig());
  private final BatchExecutor executor =
      new BatchExecutor(IDENTITY, RequestAuthenticator.createForVerifiedRequests(IDENTITY));
  private final SplittableRandom random = new SplittableRandom();
  private final IntegerDistribution ranks;

  /** The last counter that each record returned, or 0 before the first. */
  private final byte[] expectedCounters;

  /** A replica keeps the states of its listed checkpoints, and the collector has to copy them. */
  private final ObjectState[] checkpoints = new ObjectState[4];

  private volatile ObjectState state;
  private long height;

  CopyLoad(ObjectState state, int recordCount, boolean isUniform) {
    this.state = state;
    ranks =
        isUniform
            ? new UniformIntegerDistribution(1, recordCount)
            : new ZipfDistribution(recordCount, 0.99);
    expectedCounters = new byte[recordCount];
  }

  static ObjectState buildState(int recordCount) {
    StateBuilder builder = new StateBuilder();
    for (int index = 0; index < recordCount; index++) {
      byte[] value = ByteBuffer.allocate(VALUE_BYTES).putInt(index).put((byte) 1).array();
      builder.put(Arrays.copyOf(value, Integer.BYTES), value);
    }
    return builder.buildState();
  }

  ObjectState getState() {
    return state;
  }

  void executeBatch(int requestCount) {
    long logTimeMs = System.currentTimeMillis();
    Batch.Builder batch = Batch.newBuilder();
    for (int index = 0; index < requestCount; index++) {
      ByteBuffer payload = ByteBuffer.allocate(2 * Integer.BYTES).putInt(ranks.sample() - 1);
      if (random.nextDouble() < WRITE_SHARE) {
        payload.putInt(random.nextInt(expectedCounters.length));
      }
      batch
          .addRequestsBuilder()
          .setRequest(
              Request.newBuilder()
                  .setRequestId(Digests.encodeLong(random.nextLong()))
                  .setDeadlineMs(logTimeMs + REQUEST_TIMEOUT_MS)
                  .setPayload(ByteString.copyFrom(payload.flip())));
    }
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setHeight(++height)
            .setLogTimeMs(logTimeMs)
            .setRecordsChanges(true)
            .setConfigDigest(clients.getConfigDigest())
            .build();
    ExecutedBatch executed = executor.executeBatch(state, entry, batch.build(), clients, this);
    state = executed.state();
    checkpoints[(int) (logTimeMs / CHECKPOINT_INTERVAL_MS % checkpoints.length)] = state;
    for (int index = 0; index < requestCount; index++) {
      checkAnswers(
          batch.getRequests(index).getRequest().getPayload().asReadOnlyByteBuffer(),
          executed.results().get(index).getPayload().asReadOnlyByteBuffer());
    }
  }

  private void checkAnswers(ByteBuffer indexes, ByteBuffer answers) {
    boolean isWrite = indexes.remaining() > Integer.BYTES;
    while (indexes.hasRemaining()) {
      int index = indexes.getInt();
      checkInvariant(answers.getInt() == index, "record %d has another record's value", index);
      byte counter = answers.get();
      byte expected = expectedCounters[index];
      checkInvariant(expected == 0 || counter == expected, "record %d has a wrong counter", index);
      expectedCounters[index] = isWrite ? incrementCounter(counter) : counter;
    }
  }

  @Override
  public String getName() {
    return "counters";
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    ByteBuffer answers = ByteBuffer.allocate(2 * payload.length);
    for (int offset = 0; offset < payload.length; offset += Integer.BYTES) {
      byte[] key = Arrays.copyOfRange(payload, offset, offset + Integer.BYTES);
      byte[] value = context.get(key).orElseThrow();
      answers.put(value, 0, COUNTER_OFFSET + 1);
      if (payload.length > Integer.BYTES) {
        value[COUNTER_OFFSET] = incrementCounter(value[COUNTER_OFFSET]);
        context.put(key, value);
      }
    }
    return answers.array();
  }

  private static byte incrementCounter(byte counter) {
    return (byte) (counter % Byte.MAX_VALUE + 1);
  }
}
