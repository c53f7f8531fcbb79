package io.cordon.manager.jdkhooks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.Buffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The methods that the patched JDK calls where it would read the host. Like {@link JdkHooks}, they
 * can run before the JVM can link a lambda or a string concatenation.
 */
public final class HostHooks {
  /** What a jar reads in place of each of the host's directories. */
  public static final String ABSENT_DIRECTORY = "/nonexistent";

  /** The JVM records 1,024 frames, so a longer selection could depend on the JDK's frames. */
  private static final int MAX_FRAME_COUNT = 32;

  /** Libraries index a stack trace past their caller, which can be the jar's outermost method. */
  private static final int PADDING_FRAME_COUNT = 8;

  private static volatile @Nullable Consumer<String> refusalHandler;
  private static volatile @Nullable Consumer<Throwable> failureHandler;

  /** The blinding of an RSA operation does not change its result. */
  private static final class BlindingRandom extends SecureRandom {
    private static final long serialVersionUID = 1;
  }

  /** Its stack trace is not filtered. */
  private static final class CompleteTrace extends Exception {
    private static final long serialVersionUID = 1;
  }

  private HostHooks() {}

  /** {@code onRefusal} may throw. {@code onFailure} receives what a future stores. */
  public static void setHandlers(Consumer<String> onRefusal, Consumer<Throwable> onFailure) {
    refusalHandler = onRefusal;
    failureHandler = onFailure;
  }

  public static void refuseCall(String description) {
    if (refusalHandler instanceof Consumer<String> handler) {
      handler.accept(description);
    }
  }

  public static void reportFailure(@Nullable Throwable thrown) {
    if (thrown != null && failureHandler instanceof Consumer<Throwable> handler) {
      handler.accept(thrown);
    }
  }

  /** A seeded replacement would give predictable keys and nonces. */
  public static void checkEntropy(SecureRandom random) {
    if (!(random instanceof BlindingRandom)) {
      refuseCall("java.security.SecureRandom");
    }
  }

  public static SecureRandom getBlindingRandom() {
    return new BlindingRandom();
  }

  public static long getNanosSince(long epochSeconds) {
    return (ServiceThread.getTimeMs() - epochSeconds * 1_000) * 1_000_000;
  }

  /** No other code can tell two NaNs apart, so the array is changed in place. */
  public static void canonicalizeNans(@Nullable Object array, int offset, int length) {
    if (array instanceof double[] values) {
      for (int index = offset; index < values.length && index - offset < length; index++) {
        values[index] = Double.longBitsToDouble(Double.doubleToLongBits(values[index]));
      }
    } else if (array instanceof float[] values) {
      for (int index = offset; index < values.length && index - offset < length; index++) {
        values[index] = Float.intBitsToFloat(Float.floatToIntBits(values[index]));
      }
    }
  }

  /**
   * Returns the jar's frames, followed by constant frames. Index 0 of {@code Thread.getStackTrace}
   * remains that method, as on every JVM.
   */
  public static StackTraceElement[] selectJarFrames(StackTraceElement[] frames, Throwable owner) {
    if (owner instanceof CompleteTrace) {
      return frames;
    }
    int count = 0;
    if (frames.length > 0
        && frames[0].getClassName().equals("java.lang.Thread")
        && frames[0].getMethodName().equals("getStackTrace")) {
      frames[count++] =
          new StackTraceElement("java.lang.Thread", "getStackTrace", "Thread.java", -1);
    }
    for (int index = count; index < frames.length && count < MAX_FRAME_COUNT; index++) {
      if (isJarFrame(frames[index])) {
        frames[count++] = frames[index];
      }
    }
    StackTraceElement[] selectedFrames =
        Arrays.copyOf(frames, count == 0 ? 0 : count + PADDING_FRAME_COUNT);
    Arrays.fill(
        selectedFrames,
        count,
        selectedFrames.length,
        new StackTraceElement("io.cordon.Runtime", "callService", null, -1));
    return selectedFrames;
  }

  static StackTraceElement[] listAllFrames() {
    return new CompleteTrace().getStackTrace();
  }

  /** Only a jar's classes have neither a module nor a named class loader. */
  static boolean isJarFrame(StackTraceElement frame) {
    return frame.getModuleName() == null
        && frame.getClassLoaderName() == null
        && (frame.getFileName() != null || !frame.getClassName().contains("$Proxy"));
  }

  public static boolean isForeignClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null
        || loader.getName() != null
        || type.isHidden()
        || Proxy.isProxyClass(type);
  }

  /** Only the name of a hidden class, or of an array of one, has a slash. */
  public static String removeAddress(String className) {
    int index = className.indexOf('/');
    return index < 0
        ? className
        : className.substring(0, index).concat(className.endsWith(";") ? "/0x0;" : "/0x0");
  }

  /** Equals the property {@code user.dir}. Other threads resolve the process's own paths. */
  public static byte[] replaceWorkingDirectory(byte[] hostDirectory) {
    return Thread.currentThread() instanceof ServiceThread
        ? ABSENT_DIRECTORY.getBytes(StandardCharsets.UTF_8)
        : hostDirectory;
  }

  /** {@code Path.toUri} appends a slash if {@code hostMode} is that of a directory. */
  public static int replaceFileMode(int hostMode) {
    return Thread.currentThread() instanceof ServiceThread ? 0 : hostMode;
  }

  /** Returns the buffer that has allocated the memory of {@code buffer}. */
  public static Buffer selectOwner(@Nullable Object attachment, Buffer buffer) {
    return attachment instanceof Buffer owner ? owner : buffer;
  }

  public static InputStream replaceZoneData(InputStream hostData) throws IOException {
    hostData.close();
    return requireNonNull(HostHooks.class.getResourceAsStream("tzdb.dat"));
  }
}
