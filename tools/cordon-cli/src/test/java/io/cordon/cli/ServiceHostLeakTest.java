package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.Service;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.proto.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request must have one result, or one refusal, whatever the host's files and clock are. */
class ServiceHostLeakTest {
  private static final String DECLARATIONS =
      """
      static long readHost(byte[] name) {
        try {
          if (name.length == 1) return new java.util.Scanner(java.nio.file.Path.of("%s")).nextLong();
          if (name.length == 5) return new java.util.concurrent.SynchronousQueue<>().poll(500, java.util.concurrent.TimeUnit.NANOSECONDS) == null ? 1 : 0;
          if (name.length == 9) {
            long[] callCount = {0};
            var synchronizer = new java.util.concurrent.locks.AbstractQueuedSynchronizer() {
              protected boolean tryAcquire(int count) { return ++callCount[0] < 0; }
            };
            for (int timeoutNs = 1; timeoutNs < 100_000; timeoutNs *= 2) synchronizer.tryAcquireNanos(1, timeoutNs);
            return callCount[0];
          }
          var lock = new java.util.concurrent.locks.ReentrantLock();
          lock.lock();
          return lock.newCondition().awaitNanos(100_000);
        } catch (java.io.IOException | InterruptedException e) { throw new IllegalStateException(e); }
      }
      """;

  @TempDir static Path directory;
  private static Path hostFile;
  private static ServiceJar jar;

  @BeforeAll
  static void buildJar() throws IOException {
    hostFile = directory.resolve("host.txt");
    jar =
        ServiceJar.openJar(
            CounterJars.buildJar(
                directory.resolve("probe.jar"),
                "readHost(name)",
                DECLARATIONS.formatted(hostFile)));
  }

  @Test
  void aHostsFileChangesNoResult() throws IOException {
    assertIndependenceOfFile(jar.getService());
  }

  /** A wait for 100,000 ns ends with the clock's reading after its park, which takes 1 ns. */
  @ParameterizedTest
  @CsvSource({"wait, -2", "queue, 1"})
  void aTimedWaitHasOneResult(String payload, long expected) {
    Service service = jar.getService();
    assertThat(
            IntStream.range(0, 20)
                .mapToObj(_ -> ServiceProcessProbe.readResult(service, payload))
                .distinct())
        .containsExactly(expected);
  }

  @Test
  void aTimedWaitCallsTheJarEquallyOften() {
    Service service = jar.getService();
    assertThat(
            IntStream.range(0, 200)
                .mapToObj(_ -> ServiceProcessProbe.readResult(service, "callbacks"))
                .distinct())
        .hasSize(1);
  }

  private static void assertIndependenceOfFile(Service service) throws IOException {
    Files.writeString(hostFile, "1");
    Result expected = ServiceProcessProbe.executeRequest(service, "a");
    Files.writeString(hostFile, "2");

    assertThat(ServiceProcessProbe.executeRequest(service, "a"))
        .as("result with another file")
        .isEqualTo(expected);
  }
}
