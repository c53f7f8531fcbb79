package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.crypto.Digests;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A digest as four big-endian words, which compare without a reference to another shard. */
public record PackedDigest(long word0, long word1, long word2, long word3) {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Truncates or zero-pads a {@code digest} of another size than {@link Digests#DIGEST_BYTES}. */
  public static PackedDigest fromByteString(ByteString digest) {
    return fromArray(Arrays.copyOf(digest.toByteArray(), Digests.DIGEST_BYTES), 0);
  }

  public static PackedDigest fromArray(byte[] bytes, int offset) {
    return new PackedDigest(
        (long) WORDS.get(bytes, offset),
        (long) WORDS.get(bytes, offset + Long.BYTES),
        (long) WORDS.get(bytes, offset + 2 * Long.BYTES),
        (long) WORDS.get(bytes, offset + 3 * Long.BYTES));
  }

  public ByteString toByteString() {
    byte[] bytes = new byte[Digests.DIGEST_BYTES];
    WORDS.set(bytes, 0, word0);
    WORDS.set(bytes, Long.BYTES, word1);
    WORDS.set(bytes, 2 * Long.BYTES, word2);
    WORDS.set(bytes, 3 * Long.BYTES, word3);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
