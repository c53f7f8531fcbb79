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
import org.junit.jupiter.api.Test;

class ProofMemoryTest {
  @Test
  void theFramesForThreeEndorsersShareOneEncodingOfAProof() throws IOException {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(10, 1)
                .setObjects(1, 1)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build());
    List<ByteString> largeFrames = new ArrayList<>();
    simulation
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, frame) -> {
              if (channel == Channel.ENDORSEMENT && frame.size() > 100_000) {
                largeFrames.add(frame);
              }
              return true;
            });
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
          simulation.largeValueTimeFilter =
              timeMs -> timeMs >= startTimeMs && timeMs < startTimeMs + 8_000;
          simulation.runForMs(10_000);
        });

    ArrayCollector collector = new ArrayCollector();
    for (ByteString frame : largeFrames) {
      UnsafeByteOperations.unsafeWriteTo(frame, collector);
    }
    assertThat(collector.arrays.stream().mapToLong(array -> array.length).sum())
        .isLessThan(largeFrames.stream().mapToLong(ByteString::size).sum() / 2);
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
