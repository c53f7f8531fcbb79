package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.Service;
import io.cordon.fixtures.ExpectedFailure;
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
import org.junit.jupiter.params.provider.ValueSource;

/** A request must have one result, or one refusal, whatever the host's files and clock are. */
class ServiceHostLeakTest {
  private static final String DECLARATIONS =
      """
      static long readHost(byte[] name) {
        try {
          if (name.length == 1) return new java.util.Scanner(java.nio.file.Path.of("%s")).nextLong();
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @ExpectedFailure(
      reason = "A service version keeps its containment version, which lets the JDK read files",
      messagePattern = "result with another file")
  void aHostsFileChangesNoResultUnderAnEarlierContainmentVersion(int containmentVersion)
      throws IOException {
    assertIndependenceOfFile(jar.getService(containmentVersion));
  }

  @Test
  @ExpectedFailure(
      reason = "A timed wait returns its remaining time by the host's monotonic clock",
      messagePattern = "distinct results of a timed wait")
  void aTimedWaitHasOneResult() {
    Service service = jar.getService();

    assertThat(
            IntStream.range(0, 20)
                .mapToObj(_ -> ServiceProcessProbe.executeRequest(service, "wait"))
                .distinct())
        .as("distinct results of a timed wait")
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
