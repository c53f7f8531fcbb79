package io.cordon.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class HeapReserveTest {
  @Test
  void youngCollectionsFreeTheArraysAlthoughOthersRanWhileTheyWereTouched() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseG1GC",
                "-XX:G1HeapRegionSize=2m",
                "-XX:MaxTenuringThreshold=1",
                "-Xms512m",
                "-Xmx512m",
                "-Xmn8m",
                "-cp",
                System.getProperty("java.class.path"),
                TouchingProcess.class.getName())
            .start();
    String[] oldMib = new String(process.getInputStream().readAllBytes(), UTF_8).split("\n");
    assertThat(process.waitFor()).isZero();
    assertThat(Long.parseLong(oldMib[0])).as("peak").isGreaterThanOrEqualTo(60);
    assertThat(Long.parseLong(oldMib[1])).as("after young collections").isLessThan(16);
  }

  /** Touches 64 MiB under allocation, and prints the old generation's peak and final size. */
  static final class TouchingProcess {
    static volatile byte[] garbage;

    public static void main(String[] arguments) throws Exception {
      MemoryPoolMXBean pool =
          ManagementFactory.getMemoryPoolMXBeans().stream()
              .filter(candidate -> candidate.getName().equals("G1 Old Gen"))
              .findFirst()
              .orElseThrow();
      FutureTask<Void> touching =
          new FutureTask<>(
              () -> {
                HeapReserve.touchPages(pool, 64 << 20);
                return null;
              });
      Thread.ofPlatform().start(touching);
      for (int remainingCount = 1_000; remainingCount > 0; ) {
        garbage = new byte[64 << 10];
        remainingCount -= touching.isDone() ? 1 : 0;
      }
      touching.get();
      System.out.println(pool.getPeakUsage().getUsed() >> 20);
      System.out.println(pool.getUsage().getUsed() >> 20);
    }
  }
}
