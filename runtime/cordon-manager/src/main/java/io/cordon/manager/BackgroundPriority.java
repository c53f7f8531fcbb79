package io.cordon.manager;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the optimizing compiler and the concurrent collector yield to requests. On one core, each
 * would take half of that core from the event loop while it works. The JVM's own option for this
 * also slows the first compiler, and warns unless the user is root. See journal/hot-paths.md.
 */
public final class BackgroundPriority {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundPriority.class);

  /** On a busy core this leaves the compiler a tenth, so it still finishes. */
  private static final int NICE_VALUE = Integer.getInteger("cordon.compiler.nice", 10);

  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;

  private BackgroundPriority() {}

  /**
   * Has an effect only on Linux, where each thread has its own nice value. Entry points call it
   * first, because the compiler would take a fifth of a start on one core.
   */
  public static void lowerPriority() {
    if (!Files.isDirectory(THREAD_DIRECTORY)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREAD_DIRECTORY)) {
      for (Path thread : threads) {
        String name = readThreadName(thread);
        if (name.startsWith("C2 Compiler")
            || name.startsWith("G1 Conc#")
            || name.startsWith(CollectionTrigger.THREAD_NAME)
            || name.startsWith(WarmUpThread.NAME)) {
          setNiceValue(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    } catch (IOException e) {
      LOG.atWarn().addKeyValue("reason", e.getMessage()).log("compiler priority is unchanged");
    }
  }

  private static String readThreadName(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (NoSuchFileException _) {
      return ""; // The thread has ended.
    }
  }

  @SuppressWarnings("restricted")
  private static void setNiceValue(int threadId) throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle setPriority =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpriority"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    int status;
    try {
      status = (int) setPriority.invokeExact(PRIO_PROCESS, threadId, NICE_VALUE);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority cannot be called", e);
    }
    if (status != 0) {
      throw new IOException("setpriority to " + NICE_VALUE + " failed for thread " + threadId);
    }
  }
}
