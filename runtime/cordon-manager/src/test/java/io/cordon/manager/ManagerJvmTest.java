package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.transport.IoLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ManagerJvmTest {
  @TempDir Path directory;

  @Test
  void optimizedCodeKeepsTheMessagesOfExceptions() throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(JvmOptions.getManagerOptions(1));
    options.addAll(List.of("-Xmx128m", "-Xbatch"));
    assertThat(runJvm(options, RepeatedException.class)).isZero();
  }

  @Test
  void aCrashWithAnExhaustedHeapEndsTheProcess() throws IOException, InterruptedException {
    assertThat(runJvm(List.of("-Xmx32m", "-XX:+UseSerialGC"), HeapExhaustion.class)).isEqualTo(1);
    assertThat(directory.resolve("output")).content().contains("manager halted: out of memory");
  }

  @Test
  @Timeout(30)
  void theEndOfTheLoopsThreadIsACrash() throws InterruptedException {
    IoLoop ioLoop = new IoLoop("test-loop");
    ioLoop.close();
    assertThat(new EventLoop(ioLoop).awaitCrash()).hasMessageContaining("has ended");
  }

  private int runJvm(List<String> options, Class<?> mainClass)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(options);
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    try {
      assertThat(process.waitFor(60, TimeUnit.SECONDS)).as("the JVM has exited").isTrue();
      return process.exitValue();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Exits with status 2 if an exception has no message. */
  static final class RepeatedException {
    public static void main(String[] arguments) {
      for (int i = 0; i < 50_000; i++) {
        if (readElement(arguments) == null) {
          System.exit(2);
        }
      }
    }

    private static String readElement(String[] elements) {
      try {
        return elements[1];
      } catch (IndexOutOfBoundsException e) {
        return e.getMessage();
      }
    }
  }

  /** Fills the heap in an event. Only a halt gives status 1. */
  static final class HeapExhaustion {
    private static Object[] retained;

    public static void main(String[] arguments) throws InterruptedException {
      try {
        StandardError.installBuffer();
        EventLoop loop = new EventLoop(new IoLoop("test-loop"));
        // These calls link both methods while there is memory.
        EventLoop stoppedLoop = new EventLoop(new IoLoop("stopped-loop"));
        stoppedLoop.stopEvents();
        Manager.haltOnCrash(stoppedLoop);
        Thread.sleep(1);
        loop.schedule(
            200,
            () -> {
              while (true) {
                retained = new Object[] {retained};
              }
            });
        Manager.haltOnCrash(loop);
      } finally {
        Thread.sleep(Long.MAX_VALUE);
      }
    }
  }
}
