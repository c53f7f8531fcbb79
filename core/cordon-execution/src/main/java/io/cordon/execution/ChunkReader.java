package io.cordon.execution;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** Supplies the unverified chunks of one state in ascending order, to one thread at a time. */
@FunctionalInterface
public interface ChunkReader {
  /** Returns the input of {@link StateChunk#verifyChunk}. It can block. */
  ByteString readNextChunk() throws IOException;
}
