package io.cordon.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * Request ids that name the <em>period</em> in which they were created. A state keeps the results
 * of one period together, so a batch writes a few pages of results in place of one for each
 * request. The period decides only that position, so a wrong clock costs only processor time.
 */
public final class RequestIds {
  public static final int RANDOM_BYTES = 12;
  public static final int NO_PERIOD = -1;

  /** Random bytes. Earlier releases also generated no id of this length. */
  private static final ByteString MARKER = ByteString.fromHex("f8a4ba9036");

  private static final int ID_BYTES = MARKER.size() + 1 + RANDOM_BYTES + Long.BYTES;

  /** About one round. The 256 periods then exceed the lifetime of a usual result. */
  private static final long PERIOD_MS = 64;

  private RequestIds() {}

  /** The id is unique if the pair of {@code randomBytes} and {@code sequence} is. */
  public static ByteString createId(long timeMs, byte[] randomBytes, long sequence) {
    ByteBuffer id = ByteBuffer.allocate(ID_BYTES);
    MARKER.copyTo(id);
    id.put((byte) (timeMs / PERIOD_MS)).put(randomBytes, 0, RANDOM_BYTES).putLong(sequence);
    return UnsafeByteOperations.unsafeWrap(id.array());
  }

  /** Returns 0 to 255 for a result of {@link #createId}, and otherwise {@link #NO_PERIOD}. */
  public static int getPeriod(ByteString id) {
    return id.size() == ID_BYTES && id.startsWith(MARKER)
        ? Byte.toUnsignedInt(id.byteAt(MARKER.size()))
        : NO_PERIOD;
  }
}
