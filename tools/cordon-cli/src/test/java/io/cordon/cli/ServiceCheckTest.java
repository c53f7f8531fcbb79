package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.operations.service.DeterminismCheck;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServiceCheckTest {
  @TempDir Path directory;

  @Test
  void theExampleIsDeterministic() throws IOException {
    assertThat(checkService("STEP", "").assertExitCode(0).output())
        .contains("5 requests, of which 0 threw");
  }

  @Test
  void stateOutsideTheJarIsDetected() throws IOException {
    assertThat(
            checkService(
                    "(int) System.getProperties().merge(\"calls\", 1, (a, _) -> (int) a + 1)", "")
                .assertExitCode(1)
                .output())
        .contains("line 1 has another result or state when replayed in reverse order");
  }

  @Test
  void identityHashesAndIterationOrdersAreTheSameInEveryJvm() throws IOException {
    checkService(
            "describeJvm().hashCode()",
            """
            enum Kind { SMALL, LARGE }
            static int comparisonCount;
            static String describeJvm() {
              var skipList = new java.util.concurrent.ConcurrentSkipListSet<Integer>((a, b) -> { comparisonCount++; return a - b; });
              for (int i = 0; i < 500; i++) skipList.add(i);
              Runnable lambda = () -> {};
              return java.util.List.of(new Object(), new CounterService(), new int[0], Kind.LARGE, Thread.State.NEW, Kind.class, lambda, lambda.getClass()).hashCode()
                  + " " + java.util.Set.copyOf(skipList) + comparisonCount
                  + Thread.currentThread().threadId() + Thread.currentThread().getName()
                  + java.util.List.of(java.util.BitSet.class.getDeclaredMethods());
            }
            """)
        .assertExitCode(0);
  }

  /** The service process hides the locale, but a codec runs in the command's own JVM. */
  @Test
  void aDependenceOnTheLocaleIsDetected() throws IOException {
    Path jar =
        CounterJars.compileJar(
            directory.resolve("a.jar"),
            CounterJars.readExampleSource("CounterService"),
            CounterJars.readExampleSource("CounterCodec")
                .replace("name.getBytes(", "name.toUpperCase().getBytes("));
    Path requests = CounterJars.EXAMPLE.resolve("requests.jsonl");

    assertThat(runCommand("service check --jar %s %s", jar, requests).assertExitCode(1).output())
        .contains("another JVM")
        .doesNotContain("reverse order");
  }

  /** {@code java.vm.info} names the interpreter. */
  @Test
  void aDifferenceOfTheOtherJvmIsDetected() throws IOException {
    assertThat(
            checkService(CounterJars.createPropertyReader("java.vm.info") + ".hashCode()", "")
                .assertExitCode(1)
                .output())
        .contains("another JVM")
        .doesNotContain("reverse order");
  }

  @Test
  void aRequestDoesNotSeeTheHostsTimeZone() throws IOException {
    checkService("java.util.TimeZone.getDefault().getRawOffset()", "").assertExitCode(0);
  }

  @Test
  void staticFieldsSeeNeitherTheHostsTimeZoneNorItsLocale() throws IOException {
    checkService(
            "OFFSET_MS + TEXT.hashCode()",
            """
            static final int OFFSET_MS = java.util.TimeZone.getDefault().getRawOffset();
            static final String TEXT = String.format("%.1f", 0.5) + "id".toUpperCase();
            """)
        .assertExitCode(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      NumberFormatException  | false | Long.parseLong(new String(name));
      StepLimitError         | false | while (name != null) try { while (name != null) {} } catch (Throwable e) {}
      StepLimitError         | false | long[] values = new long[Integer.MAX_VALUE - 8];
      ForbiddenCallException | false | System.exit(3);
      ForbiddenCallException | false | new java.io.File("rates.csv").exists();
      ForbiddenCallException | false | java.util.function.LongSupplier clock = System::nanoTime;
      MissingClassException  | false | class Missing {} new Missing();
      InternalError          | true  | if (name != null) throw new InternalError(new String(name));
      OutOfMemoryError       | true  | if (name != null) throw new OutOfMemoryError(new String(name));
      StepLimitError         | false | var sum = java.math.BigInteger.ONE.shiftLeft(1 << 23); while (name != null) sum = sum.add(sum);
      StepLimitError         | false | int[] values = new int[1 << 18]; while (name != null) values = values.clone();
      StepLimitError         | false | name = new byte[1 << 20]; while (name != null) name = name.clone();
      StepLimitError         | false | while (name != null) name = ByteBuffer.allocate(1 << 20).array();
      """)
  void aFailureIsNamedWithItsLocationAndWithoutRequestData(
      String failureClass, boolean stopsObject, String statement) throws IOException {
    Path jar =
        CounterJars.buildJar(
            directory.resolve("a.jar"),
            "computeStep(name)",
            "static long computeStep(byte[] name) { " + statement + " return 1; }");
    try (FileSystem entries = FileSystems.newFileSystem(jar)) {
      Files.deleteIfExists(entries.getPath("example/CounterService$1Missing.class"));
    }
    Path requests =
        Files.writeString(
            directory.resolve("requests.jsonl"), "{\"counter\":\"secret\"}\n".repeat(2));
    assertThat(new DeterminismCheck(jar, requests, Map.of()).listFailures())
        .hasSize(2)
        .allSatisfy(
            failure ->
                assertThat(failure)
                    .contains(failureClass + " at example.CounterService.computeStep(")
                    .doesNotContain("secret"))
        .allMatch(failure -> failure.contains("would stop the object") == stopsObject);
  }

  @Test
  void aJarInACatalogDependsOnNeitherTheHostsLocaleNorItsMathLibrary() throws IOException {
    Path jar =
        CounterJars.buildJar(
            directory.resolve("a.jar"),
            "computeStep()",
            """
            static long computeStep() {
              for (double x = 0.1; x < 100; x += 0.1) {
                if (Math.exp(x) != StrictMath.exp(x)) throw new ArithmeticException();
              }
              if (!"id".toUpperCase().equals("ID")) throw new IllegalStateException();
              return 1;
            }
            """);
    Locale original = Locale.getDefault();
    try {
      Locale.setDefault(Locale.of("tr", "TR"));
      new ServiceCatalog(null).addJar(ServiceJar.readJar(jar));
      Path requests = CounterJars.EXAMPLE.resolve("requests.jsonl");
      assertThat(new DeterminismCheck(jar, requests, Map.of()).listFailures()).isEmpty();
    } finally {
      Locale.setDefault(original);
    }
  }

  @Test
  void aServiceThatThrowsFailsTheCheck() throws IOException {
    assertThat(checkService("1 / count", "").assertExitCode(1).output())
        .contains("FAILED: line 1: java.lang.ArithmeticException");
  }

  @Test
  void theStepsOfAClassInitializerAreNotChargedToTheRequestThatRunsIt() throws IOException {
    checkService(
            "new byte[5_000_000].length + Table.BYTES.length",
            "static class Table { static final byte[] BYTES = new byte[5_000_000]; }")
        .assertExitCode(0);
  }

  @Test
  void aFileThatIsNoServiceJarIsRefused() throws IOException {
    Path jar = Files.writeString(directory.resolve("a.jar"), "text");
    assertThat(runCommand("service check --jar %s %s", jar, jar).assertExitCode(2).error())
        .contains("names 0 classes");
  }

  private CommandResult checkService(String stepExpression, String fields) throws IOException {
    return runCommand(
        "service check --jar %s %s",
        CounterJars.buildJar(directory.resolve("a.jar"), stepExpression, fields),
        CounterJars.EXAMPLE.resolve("requests.jsonl"));
  }
}
