package io.cordon.manager;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Ends the process without allocating, so that it works when the heap is exhausted. */
final class ProcessHalt {
  private static final byte[] OUT_OF_MEMORY_LINE =
      "{\"level\":\"ERROR\",\"logger\":\"Manager\",\"message\":\"manager halted: out of memory\",\"action\":\"raise -Xmx in CORDON_JAVA_OPTIONS, or add memory\"}\n"
          .getBytes(StandardCharsets.UTF_8);

  private final FileOutputStream standardError = new FileOutputStream(FileDescriptor.err);
  private final Runtime runtime = Runtime.getRuntime();

  ProcessHalt() {
    try {
      // Runtime.halt would initialize this class, which allocates.
      Class.forName("java.lang.Shutdown");
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Names the reason although logging may fail. */
  void reportOutOfMemory() {
    try {
      standardError.write(OUT_OF_MEMORY_LINE);
    } catch (IOException _) {
      // The exit status remains.
    }
  }

  void haltProcess(int exitStatus) {
    runtime.halt(exitStatus);
  }
}
