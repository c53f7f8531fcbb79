package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.runtime.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ProofMemoryTest {
  @Test
  void theFramesForThreeEndorsersShareOneEncodingOfAProof() throws IOException {
    // With more memory, endorsers would keep all 8 MB of values, and no proof would be large.
    List<ByteString> largeFrames =
        collectLargeFrames(/* stateMemoryBytes= */ 16 << 20, /* stallsProofs= */ false);

    assertThat(countArrayBytes(largeFrames))
        .isLessThan(largeFrames.stream().mapToLong(ByteString::size).sum() / 2);
  }

  @Test
  void undeliveredProofsFitTheStateMemory() throws IOException {
    long stateMemoryBytes = 4 << 20;

    List<ByteString> largeFrames = collectLargeFrames(stateMemoryBytes, /* stallsProofs= */ true);

    assertThat(countArrayBytes(largeFrames))
        .as("undelivered proof bytes")
        .isPositive()
        .isLessThan(stateMemoryBytes);
  }

  /** With {@code stallsProofs}, returns the frames of the 10 s in which none is delivered. */
  private static List<ByteString> collectLargeFrames(long stateMemoryBytes, boolean stallsProofs) {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(10, 1)
                .setObjects(1, 1)
                .setParameters(
                    FailureCaseTest.PARAMETERS.toBuilder().setCopyCount(Attack.NO_LEARNERS).build())
                .build());
    List<ByteString> largeFrames = new ArrayList<>();
    AtomicBoolean isStalled = new AtomicBoolean();
    simulation
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, frame) -> {
              if (channel == Channel.ENDORSEMENT
                  && frame.size() > 100_000
                  && isStalled.get() == stallsProofs) {
                largeFrames.add(frame);
                return !stallsProofs;
              }
              return true;
            });
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
          simulation.largeValueTimeFilter =
              timeMs -> timeMs >= startTimeMs && timeMs < startTimeMs + 8_000;
          for (int host = 0; host < 10; host++) {
            simulation.cluster.getHost(host).getEnvironment().setStateMemoryBytes(stateMemoryBytes);
          }
          if (stallsProofs) {
            isStalled.set(true);
            simulation.workload.startLoad(150);
          }
          simulation.runForMs(10_000);
          isStalled.set(false);
        });

    return largeFrames;
  }

  private static long countArrayBytes(List<ByteString> largeFrames) throws IOException {
    ArrayCollector collector = new ArrayCollector();
    for (ByteString frame : largeFrames) {
      UnsafeByteOperations.unsafeWriteTo(frame, collector);
    }
    return collector.arrays.stream().mapToLong(array -> array.length).sum();
  }

  /** Collects the distinct arrays that back byte strings. */
  private static final class ArrayCollector extends ByteOutput {
    final Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());

    @Override
    public void write(byte value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void write(byte[] value, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void write(ByteBuffer value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      arrays.add(value);
    }

    @Override
    public void writeLazy(ByteBuffer value) {
      throw new UnsupportedOperationException();
    }
  }
}
