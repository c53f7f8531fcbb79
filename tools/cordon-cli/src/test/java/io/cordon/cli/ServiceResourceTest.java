package io.cordon.cli;

import static io.cordon.cli.ServiceProcessProbe.readResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.api.Service;
import io.cordon.manager.ChildJvms;
import io.cordon.manager.ServiceJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case runs in a JVM of its own, whose service process has the minimum heap of 512 MiB. */
class ServiceResourceTest {
  private static final String TEMPORARY_DIRECTORY_NAME = "temporary";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"upgrades", "burst", "missing-directory", "deleted-cache"})
  void everyRequestExecutes(String caseName) throws Exception {
    Path jar =
        CounterJars.buildJar(
            directory.resolve("a.jar"),
            "computeStep(name)",
            """
            static final byte[] TABLE = new byte[8_000_000];
            static class Second { static final byte[] TABLE = new byte[8_000_000]; }
            static class Third { static final byte[] TABLE = new byte[8_000_000]; }
            static class Fourth { static final byte[] TABLE = new byte[8_000_000]; }
            static long computeStep(byte[] name) {
              try {
                new java.util.concurrent.Semaphore(0).tryAcquire(name.length > 1 ? 200 : 0, java.util.concurrent.TimeUnit.MILLISECONDS);
              } catch (InterruptedException e) { throw new IllegalStateException(e); }
              return 1;
            }
            """);
    Path output = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(
                ChildJvms.getJavaCommand(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory.resolve(TEMPORARY_DIRECTORY_NAME),
                "-cp",
                ChildJvms.getClassPath(),
                getClass().getName(),
                jar.toString(),
                caseName)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    int exitStatus = process.waitFor();
    assertThat(exitStatus).as(Files.readString(output)).isZero();
  }

  /** The arguments are the jar and the name of the case. */
  public static void main(String[] arguments) throws Exception {
    Path jarFile = Path.of(arguments[0]);
    ServiceJar jar = ServiceJar.openJar(jarFile);
    if (arguments[1].equals("missing-directory")) {
      assertThatThrownBy(jar::getService).hasMessageContaining(TEMPORARY_DIRECTORY_NAME);
    }
    Files.createDirectory(jarFile.resolveSibling(TEMPORARY_DIRECTORY_NAME));
    switch (arguments[1]) {
      case "upgrades" -> runUpgrades(jarFile);
      case "burst" -> runBurst(jar.getService());
      case "deleted-cache" -> {
        System.setProperty("cordon.installed.class.path", System.getProperty("java.class.path"));
        System.setProperty("java.class.path", jarFile.resolveSibling("deleted.jar").toString());
        assertThat(readResult(jar.getService(), "a")).isOne();
      }
      default -> assertThat(readResult(awaitService(jar), "a")).isOne();
    }
  }

  /** Each opened jar stands for a version, whose instance occupies 64 MB. */
  private static void runUpgrades(Path jarFile) throws IOException {
    List<Service> versions = new ArrayList<>();
    while (versions.size() < 10) {
      versions.add(ServiceJar.openJar(jarFile).getService());
      assertThat(readResult(versions.getLast(), "a")).isOne();
    }
    assertThat(readResult(versions.getFirst(), "a")).isOne();
  }

  private static void runBurst(Service service) throws InterruptedException {
    Callable<Long> request = () -> readResult(service, "slow");
    try (ExecutorService threads = Executors.newFixedThreadPool(24)) {
      assertThat(threads.invokeAll(Collections.nCopies(24, request)))
          .extracting(Future::get)
          .containsOnly(1L);
    }
  }

  private static Service awaitService(ServiceJar jar) throws InterruptedException {
    for (int attempt = 0; attempt < 300; attempt++) {
      try {
        return jar.getService();
      } catch (IllegalArgumentException _) {
        Thread.sleep(100);
      }
    }
    return jar.getService();
  }
}
