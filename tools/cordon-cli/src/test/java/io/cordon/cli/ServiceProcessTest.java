package io.cordon.cli;

import static io.cordon.cli.ServiceProcessProbe.executeRequest;
import static io.cordon.cli.ServiceProcessProbe.readResult;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_EXECUTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.api.Service;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.manager.ServiceJar;
import io.cordon.manager.serviceprocess.CallTimeout;
import io.cordon.manager.serviceprocess.DisposableProcess;
import io.cordon.protocol.proto.Result;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The process boundary changes no result, and a failure of the process gives none. */
class ServiceProcessTest {
  @TempDir Path directory;
  private Path jar;

  @Test
  void aRequestIsRepeatedWithoutItsWritesIfTheProcessEnds() throws IOException {
    // A method handle of the trusted lookup halts the JVM, which no direct call can.
    Service service =
        loadService(
            """
            context.put(name, ByteBuffer.allocate(8).putLong(100).array());
            context.get(name);
            if (name[0] == 'm') System.getProperties().put("marked", "");
            else if (name[0] == 'h' || System.getProperties().containsKey("marked")) {
              var field = java.lang.invoke.MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
              field.setAccessible(true);
              ((java.lang.invoke.MethodHandles.Lookup) field.get(null))
                  .unreflect(Class.forName("java.lang.Shutdown").getDeclaredMethod("halt", int.class)).invoke(1);
            }
            """);
    assertThat(readResult(service, "mark")).isEqualTo(1);
    ProcessHandle markedProcess = ServiceProcessProbe.findProcess();

    assertThat(readResult(service, "a")).isEqualTo(1);

    assertThat(ServiceProcessProbe.findProcess()).isNotEqualTo(markedProcess);
    assertThatThrownBy(() -> executeRequest(service, "halt"))
        .isInstanceOf(InternalError.class)
        .hasMessage("the service process is unavailable");
  }

  @Test
  void aCallThatDoesNotReturnEndsWithItsDisposableProcessAndSparesTheSharedOne()
      throws IOException {
    Service service = loadService("if (name.length > 1) \"a\".repeat(60).matches(\"(.*a){30}b\");");
    assertThat(readResult(service, "a")).isEqualTo(1);
    ProcessHandle sharedProcess = ServiceProcessProbe.findProcess();

    assertThatThrownBy(
            () ->
                DisposableProcess.runTask(
                    () -> executeRequest(service, "hang"), Duration.ofSeconds(5)))
        .isInstanceOf(InternalError.class);

    assertThat(
            DisposableProcess.runTask(() -> executeRequest(service, "a"), Duration.ofMinutes(2))
                .getStatus())
        .isEqualTo(RESULT_STATUS_EXECUTED);
    assertThat(sharedProcess.isAlive()).isTrue();
  }

  @Test
  void aCallThatTimesOutEndsTheSharedProcessAndIsNotRepeated() throws IOException {
    Service service = loadService("if (name.length > 1) \"a\".repeat(60).matches(\"(.*a){30}b\");");
    assertThat(readResult(service, "a")).isEqualTo(1);
    ProcessHandle sharedProcess = ServiceProcessProbe.findProcess();
    CallTimeout timeout = new CallTimeout(Duration.ofSeconds(1));

    CompletableFuture<Result> hungCall =
        CompletableFuture.supplyAsync(() -> timeout.runTask(() -> executeRequest(service, "hang")));

    assertThat(hungCall)
        .failsWithin(Duration.ofSeconds(60))
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(InternalError.class);
    assertThat(timeout.hasKilledProcess()).isTrue();
    assertThat(readResult(service, "a")).isEqualTo(1);
    assertThat(sharedProcess.isAlive()).isFalse();
  }

  @Test
  void anExhaustedHeapGivesNoResultAndLaterRequestsExecute() throws IOException {
    Service service = loadService("if (name.length > 1) %s;".formatted(CounterJars.EXHAUST_HEAP));

    assertThatThrownBy(() -> executeRequest(service, "large")).isInstanceOf(OutOfMemoryError.class);
    assertThat(readResult(service, "a")).isEqualTo(1);
  }

  @Test
  void anOversizedBufferInsideTheJdkIsARejectionEvenIfTheServiceCatchesTheError()
      throws IOException {
    Service service =
        loadService(
            """
            String text = "x".repeat(50_000);
            try {
              switch (name[0]) {
                case '0' -> String.format("%2000000000s", 1);
                case '1' -> java.util.Collections.nCopies(20_000, text).toString();
                case '2' -> java.util.Collections.nCopies(20_000, text).stream().collect(java.util.stream.Collectors.joining());
                case '3' -> java.util.Collections.nCopies(50_000, text).stream().collect(java.util.stream.Collectors.joining());
                case '4' -> text.replaceAll("x", text);
                case '5' -> { byte[] bytes = text.getBytes(); var output = new java.io.ByteArrayOutputStream(); while (name != null) output.write(bytes); }
                default -> { var builder = new StringBuilder(); while (name != null) builder.append(text); }
              }
            } catch (Throwable e) {}
            """);

    for (String payload : "0123456".split("")) {
      assertThat(executeRequest(service, payload).getStatus())
          .as("case %s", payload)
          .isEqualTo(RESULT_STATUS_BUDGET_EXCEEDED);
    }
  }

  @Test
  void objectsOfTheJarHaveDistinctHashesThatRepeatInEveryRequest() throws IOException {
    Service service =
        loadService(
            """
            class Node {}
            var hashes = new java.util.HashSet<Integer>();
            for (int i = 0; i < 1_000; i++) hashes.add(new Node().hashCode());
            if (name[0] == 'c') return hashes.size();
            if (name[0] == 's') return hashes.hashCode();
            if (name[0] == 'm') return Node.class.getDeclaredFields().length + Node.class.getDeclaredMethods().length;
            """);

    assertThat(readResult(service, "count")).isEqualTo(1_000);
    assertThat(readResult(service, "sum")).isEqualTo(readResult(service, "sum"));
    assertThat(readResult(service, "members")).isZero();
  }

  @Test
  void garbageBeyond256MibDoesNotStopARequest() throws IOException {
    Service service =
        loadService(
            "for (int i = 0; i < 400; i++) new java.util.concurrent.atomic.AtomicLongArray(1 << 17);");

    assertThat(readResult(service, "a")).isEqualTo(1);
  }

  @Test
  void operationsHaveTheSameOutcomeAsInOneProcess() throws Exception {
    Service remote =
        loadService(
            """
            int count = Integer.parseInt(new String(name).substring(1));
            switch (name[0]) {
              case 'c' -> { for (int i = 0; i < count; i++) { context.chargeBudget(1); context.chargeBudget(-1); } }
              case 'p' -> { for (int i = 0; i < count; i++) context.put(("k" + i).getBytes(), new byte[100]); }
              case 'd' -> { for (int i = 0; i < count; i++) context.delete(("k" + i).getBytes()); }
              case 'v' -> { try { context.put(new byte[1], new byte[count], 2); } catch (RuntimeException e) {} }
              case 'k' -> context.get(new byte[count]);
              case 'n' -> { try { context.put(name, count > 9 ? null : name); } catch (NullPointerException e) {} }
              default -> context.chargeBudget(context.hasRole("audit") || context.getSetting("a").isPresent() ? 0 : count * context.getLogTimeMs());
            }
            """);
    try (URLClassLoader loader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
      Service local =
          (Service) loader.loadClass("example.CounterService").getConstructor().newInstance();
      for (String operation : "cpdvknr".split("")) {
        int maxCount = 0;
        for (int increment = 1 << 20; increment > 0; increment /= 2) {
          boolean isRejected =
              executeRequest(local, operation + (maxCount + increment)).getPayload().isEmpty();
          maxCount += isRejected ? 0 : increment;
        }
        assertThat(maxCount).isBetween(1, 1 << 20);
        for (int count : List.of(1, maxCount, maxCount + 1)) {
          assertThat(computeOutcome(remote, operation + count))
              .isEqualTo(computeOutcome(local, operation + count));
        }
      }
    }
  }

  @Test
  void aProcessIsReplacedIfAClassIsUnusableAfterItsHeapWasExhausted() throws IOException {
    Service service =
        loadService(
            """
            if (name.length > 1) {
              System.getProperties().put("exhausted", "");
              %s;
            }
            if (System.getProperties().containsKey("exhausted")) throw new NoClassDefFoundError("Could not initialize class java.util.Formatter");
            """
                .formatted(CounterJars.EXHAUST_HEAP));
    assertThatThrownBy(() -> executeRequest(service, "large")).isInstanceOf(OutOfMemoryError.class);
    assertThat(readResult(service, "a")).isEqualTo(1);
  }

  @Test
  void aRequestThatExhaustsTheHeapIsRejected() throws IOException {
    Service service =
        loadService("new java.util.concurrent.atomic.AtomicLongArray(2_000_000_000);");
    assertThatCode(() -> executeRequest(service, "a"))
        .as("failure of the host")
        .doesNotThrowAnyException();
  }

  @Test
  void anOversizedArrayInsideTheJdkIsARejectionFromContainmentVersion3() throws IOException {
    Service service =
        loadService(
            """
            int size = name[1] == '+' ? (128 << 20) + 8 : 128 << 20;
            try {
              switch (name[0]) {
                case '0' -> new java.util.concurrent.atomic.AtomicLongArray(size / 8);
                case '1' -> new java.util.concurrent.ArrayBlockingQueue<>(size / 4);
                case '2' -> new java.io.BufferedOutputStream(System.out, size);
                default -> new java.io.PushbackReader(new java.io.StringReader(""), size / 2);
              }
            } catch (Throwable e) {}
            """);

    for (String index : "0123".split("")) {
      assertThat(readResult(service, index + "=")).isEqualTo(1);
      assertThat(executeRequest(service, index + "+").getStatus())
          .as("case %s", index)
          .isEqualTo(RESULT_STATUS_BUDGET_EXCEEDED);
    }
    assertThat(readResult(ServiceJar.openJar(jar).getService(2), "0+")).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(
      reason = "Only the heap limits the sum of a request's live objects, so it gets no rejection",
      messagePattern = "(?s)failure of the host.*OutOfMemoryError")
  void aRequestWhoseLiveObjectsExhaustTheHeapIsRejected() throws IOException {
    Service service = loadService(CounterJars.EXHAUST_HEAP + ";");
    assertThatCode(() -> executeRequest(service, "a"))
        .as("failure of the host")
        .doesNotThrowAnyException();
  }

  @Test
  void aFutureCannotHideAnExhaustedHeap() throws IOException {
    Service service =
        loadService(
            """
            java.util.concurrent.Callable<Object> task = () -> %s;
            new java.util.concurrent.FutureTask<>(task).run();
            """
                .formatted(CounterJars.EXHAUST_HEAP));
    assertThatThrownBy(() -> executeRequest(service, "a")).isInstanceOf(OutOfMemoryError.class);
  }

  private static List<Object> computeOutcome(Service service, String payload) {
    OfflineObject object = new OfflineObject(ObjectState.EMPTY);
    return List.of(
        object.executeCall(service, ServiceProcessProbe.createCall(payload)),
        object.commitState().getRoot());
  }

  private Service loadService(String statements) throws IOException {
    jar =
        CounterJars.buildJar(
            directory.resolve("counter.jar"),
            "computeStep(context, name)",
            "static long computeStep(ServiceContext context, byte[] name) { try { "
                + statements
                + " return 1; } catch (Throwable t) { throw new IllegalStateException(t); } }");
    return ServiceJar.openJar(jar).getService();
  }
}
