package io.cordon.fuzz;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The entry point for Jazzer. Its input replaces the random numbers of a case, so coverage guides
 * the choices of the structure-aware mutators.
 */
public final class JazzerTarget {
  private static @Nullable FuzzTarget target;

  private JazzerTarget() {}

  public static void fuzzerInitialize(String[] arguments) throws Exception {
    FuzzRun.disableLogging();
    target = Target.valueOf(arguments[0].toUpperCase(Locale.ROOT)).createTarget();
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    requireNonNull(target)
        .runCase(new InputRandom(ByteBuffer.wrap(input), new SplittableRandom(0)), _ -> {});
  }

  /** Takes few bytes for each choice, and continues pseudo-randomly after the input ends. */
  private record InputRandom(ByteBuffer input, RandomGenerator fallback)
      implements RandomGenerator {
    @Override
    public long nextLong() {
      return input.remaining() >= Long.BYTES ? input.getLong() : fallback.nextLong();
    }

    @Override
    public int nextInt(int bound) {
      if (input.remaining() < Integer.BYTES) {
        return fallback.nextInt(bound);
      }
      return Math.floorMod(bound <= 1 << Byte.SIZE ? input.get() : input.getInt(), bound);
    }

    @Override
    public boolean nextBoolean() {
      return nextInt(2) == 1;
    }
  }
}
