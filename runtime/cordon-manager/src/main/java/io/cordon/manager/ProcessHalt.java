package io.cordon.manager;

import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/** Ends the process without allocating, so that it works when the heap is exhausted. */
final class ProcessHalt {
  private static final byte[] OUT_OF_MEMORY_LINE =
      "{\"level\":\"ERROR\",\"logger\":\"Manager\",\"message\":\"manager halted: out of memory\",\"action\":\"raise -Xmx in CORDON_JAVA_OPTIONS, or add memory\"}\n"
          .getBytes(StandardCharsets.UTF_8);

  private final PrintStream standardError = System.err;
  private final Runtime runtime = Runtime.getRuntime();

  ProcessHalt() {
    try {
      // Runtime.halt would initialize this class, which allocates.
      Class.forName("java.lang.Shutdown");
      Class.forName(StandardError.class.getName());
      // The first call resolves classes, which allocates too.
      standardError.write(OUT_OF_MEMORY_LINE, 0, 0);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Names the reason although logging may fail. */
  void reportOutOfMemory() {
    standardError.write(OUT_OF_MEMORY_LINE, 0, OUT_OF_MEMORY_LINE.length);
  }

  void haltProcess(int exitStatus) {
    try {
      StandardError.drainBuffer();
    } finally {
      runtime.halt(exitStatus);
    }
  }
}
