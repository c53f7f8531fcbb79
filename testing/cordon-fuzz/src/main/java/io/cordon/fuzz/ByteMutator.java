package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Mutates bytes without knowing their format. */
public final class ByteMutator {
  private static final int[] BOUNDARY_BYTES = {0, 1, 0x7f, 0x80, 0xff};

  private ByteMutator() {}

  /** Applies one to three edits. */
  public static ByteString mutateBytes(RandomGenerator random, ByteString original) {
    ByteString bytes = original;
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      // Formats tend to have their lengths and types at the start.
      int limit = random.nextInt(4) == 0 ? Math.min(32, bytes.size()) : bytes.size();
      int start = random.nextInt(limit + 1);
      int end = Math.min(bytes.size(), start + (1 << random.nextInt(7)));
      ByteString replacement = drawReplacement(random, bytes.substring(start, end));
      bytes = bytes.substring(0, start).concat(replacement).concat(bytes.substring(end));
      if (random.nextInt(16) == 0) {
        bytes = bytes.substring(0, start);
      }
    }
    return ByteString.copyFrom(bytes.toByteArray());
  }

  public static ByteString drawBytes(RandomGenerator random, int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SplittableRandom(random.nextInt(1 << 16)).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  public static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static ByteString drawReplacement(RandomGenerator random, ByteString range) {
    if (range.isEmpty()) {
      return drawBytes(random, 1 + random.nextInt(8));
    }
    byte[] bytes = range.toByteArray();
    switch (random.nextInt(8)) {
      case 0 -> bytes = new byte[0];
      case 1 ->
          bytes =
              ByteString.copyFrom(Collections.nCopies(2 << random.nextInt(9), range)).toByteArray();
      case 2 -> bytes = drawBytes(random, bytes.length).toByteArray();
      case 3 -> Arrays.fill(bytes, (byte) BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]);
      case 4 -> bytes[0] = (byte) random.nextInt(256);
      case 5 -> bytes[0] = (byte) (bytes[0] + (random.nextBoolean() ? 1 : -1));
      default -> bytes[0] = (byte) (bytes[0] ^ (1 << random.nextInt(8)));
    }
    return ByteString.copyFrom(bytes);
  }
}
