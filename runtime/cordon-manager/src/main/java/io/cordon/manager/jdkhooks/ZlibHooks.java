package io.cordon.manager.jdkhooks;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The methods that the patched {@code Inflater} and {@code Deflater} call. */
public final class ZlibHooks {
  /** Observes the changes of native streams. Each {@code stream} is an inflater or a deflater. */
  public interface Listener {
    void handleChange(Object stream);

    /** {@code dictionary} is null if the stream has been reset. */
    void handleDictionary(Object stream, @Nullable ByteBuffer dictionary);
  }

  private ZlibHooks() {}

  /** Sets the listener of the calling thread. */
  public static void setListener(@Nullable Listener listener) {
    if (Thread.currentThread() instanceof ServiceThread thread) {
      thread.zlibListener = listener;
    }
  }

  public static void reportChange(Object stream) {
    if (findListener() instanceof Listener listener) {
      listener.handleChange(stream);
    }
  }

  public static void reportDictionary(Object stream, @Nullable ByteBuffer dictionary) {
    if (findListener() instanceof Listener listener) {
      listener.handleChange(stream);
      listener.handleDictionary(stream, dictionary);
    }
  }

  private static @Nullable Listener findListener() {
    return Thread.currentThread() instanceof ServiceThread thread ? thread.zlibListener : null;
  }
}
