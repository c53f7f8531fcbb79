package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Supplies the unverified chunks of one state in ascending order, to one thread at a time. */
@FunctionalInterface
public interface ChunkReader {
  static ChunkReader createFromState(ObjectState state) {
    AtomicInteger nextIndex = new AtomicInteger();
    return () -> state.exportChunk(nextIndex.getAndIncrement());
  }

  /** Returns the input of {@link StateChunk#verifyChunk}. It can block. */
  ByteString readNextChunk() throws IOException;
}
