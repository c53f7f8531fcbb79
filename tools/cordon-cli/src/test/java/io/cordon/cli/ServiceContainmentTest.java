package io.cordon.cli;

import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_EXECUTED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_SERVICE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.operations.service.DeterminismCheck;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceContainmentTest {
  /** The result would exceed the maximum length of a string. */
  private static final String OUT_OF_MEMORY_STATEMENT =
      "String.join(\"y\".repeat(50_000), new String[50_000]);";

  @TempDir Path directory;
  private Path jar;
  private ServiceVersion version;
  private ServiceCatalog catalog;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "java.util.Calendar.getInstance();",
        "new java.util.GregorianCalendar();",
        "new java.util.GregorianCalendar() {};",
        "java.util.function.Supplier<?> clock = java.util.Calendar::getInstance;",
        "class Worker extends Thread {} new Worker().start();",
        "java.util.concurrent.CompletableFuture.supplyAsync(() -> 1).join();",
        "java.util.List.of(1).parallelStream().count();",
        "java.util.stream.IntStream.range(0, 9).parallel().sum();",
        "java.util.stream.StreamSupport.stream(java.util.List.of(1).spliterator(), true);"
      })
  void aRejectionAppliesFromContainmentVersion1(String statement) throws IOException {
    installJar(statement, "");
    assertThat(executeRequest(1).getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
    assertThat(executeRequest(0).getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "byte[][][] cube = new byte[210][210][210];",
        "java.util.stream.IntStream.range(0, 9_000_000).sum();",
        "java.util.Collections.nCopies(9_000_000, 1);",
        "ByteBuffer.allocate(9_000_000);",
        "new java.util.ArrayList<>(9_000_000);",
        "new java.io.ByteArrayOutputStream(9_000_000);",
        "new StringBuilder(9_000_000);",
        "java.util.Arrays.copyOf(name, 9_000_000);",
        "java.util.Arrays.copyOf(new String[1], 9_000_000, Object[].class);",
        "java.util.Arrays.copyOfRange(name, 0, 9_000_000);",
        "java.util.Arrays.copyOfRange(new String[1], 1, 9_000_000, Object[].class);",
        "\"x\".repeat(3_000).repeat(3_000);",
        "new StringBuilder().repeat(\"x\".repeat(3_000), 3_000);",
        "new java.util.HashMap<>(9_000_000, 1f);",
        "java.util.HashSet.newHashSet(9_000_000);",
        "new java.util.ArrayList<>().ensureCapacity(9_000_000);",
        "new StringBuilder().setLength(9_000_000);",
        "\"x\".repeat(3_000).replace(\"x\", \"y\".repeat(3_000));",
        "new java.util.BitSet(600_000_000);",
        "new java.util.BitSet().set(600_000_000, true);",
        "java.lang.reflect.Array.newInstance(byte.class, 3_000, 3_000);",
        "java.util.Optional.of(9_000_000).map(ByteBuffer::allocate);",
        "java.util.Optional.of(9_000_000).map(StringBuilder::new);",
        "java.util.Optional.of(9_000_000).ifPresent(new java.util.Stack<>()::ensureCapacity);",
        "interface Texts { static void create() { java.util.Optional.of(9_000_000).map(\"x\"::repeat); } } Texts.create();"
      })
  void elementsAreStepsFromContainmentVersion1(String statement) throws IOException {
    installJar(statement, "");
    assertThat(executeRequest(1).getStatus()).isEqualTo(RESULT_STATUS_BUDGET_EXCEEDED);
    assertThat(executeRequest(0).getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "class Job extends Thread { public void start() {} } new Job().start();",
        "new java.util.GregorianCalendar(2020, 1, 1);",
        "interface Policy { default void waitlist() {} } new Policy() {}.waitlist();",
        "java.util.stream.IntStream.range(0, 999).flatMap(java.util.stream.IntStream::of).sum();",
        "java.util.stream.Stream.of(1).flatMap(_ -> null).count();",
        "long[][][] cube = new long[2][3][4]; cube[1][2][3] = 1 / (cube.length == 2 ? 1 : 0);",
        "var stream = java.util.stream.IntStream.of(1); stream.sequential(); stream.sum();",
        "for (int i = 0; i < 999; i++) try { divide(0); } catch (ArithmeticException | Error e) {}",
        "synchronized (name) { try { divide(0); } catch (Exception e) {} finally { divide(1); } }",
        "java.util.function.DoubleUnaryOperator exp = Math::exp; for (double x = 0; x < 9; x += 0.01)"
            + " divide(exp.applyAsDouble(x) == StrictMath.exp(x) ? 1 : 0);",
        "divide(java.util.ServiceLoader.load(Service.class).findFirst().isEmpty() ? 1 : 0);",
        "class Seed { static long value = System.nanoTime() + System.getenv().size() + Runtime.getRuntime().availableProcessors()"
            + " + new java.util.GregorianCalendar().getTimeInMillis(); } divide(Seed.value == 1 ? 1 : 0);"
      })
  void deterministicCodeExecutes(String statement) throws IOException {
    installJar(statement, "static int divide(int divisor) { return 1 / divisor; }");
    assertThat(executeRequest(1).getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "java.util.Optional.of(name).map(next -> computeStep(next));",
        "java.util.stream.Stream.of(1).flatMap(_ -> java.util.stream.Stream.of(1).map(_ -> computeStep(name))).toList();",
        "record Link(java.util.List<Object> next) {} Link link = new Link(new java.util.ArrayList<>());"
            + " link.next().add(link); link.toString();",
        "try { computeStep(name); } catch (StackOverflowError e) {}"
      })
  void recursionReachesTheDepthLimitBeforeTheInterpretersStackEnds(String statement)
      throws IOException, InterruptedException {
    installJar(statement, "");
    DeterminismCheck check =
        new DeterminismCheck(jar, CounterJars.EXAMPLE.resolve("requests.jsonl"), Map.of());
    assertThat(check.listFailures()).hasSize(5).allMatch(line -> line.contains("DepthLimitError"));
    assertThat(check.listDifferences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Stream<Integer>", "IntStream", "LongStream", "DoubleStream"})
  void aRecursionThroughLazyStreamsIsRejected(String streamType) throws IOException {
    installJar(
        "listNodes().count();",
        "static java.util.stream.%s listNodes() { return java.util.stream.%s.of(1).flatMap(_ -> listNodes()); }"
            .formatted(streamType, streamType.replace("<Integer>", "")));
    assertThat(executeRequest(1).getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var list = new java.util.ArrayList<Object>(); list.add(list); list.hashCode();",
        OUT_OF_MEMORY_STATEMENT
      })
  void aCaughtFailureOfTheHostGivesNoResult(String statement) throws IOException {
    installJar("try { " + statement + " } catch (Throwable e) {}", "");
    assertThatThrownBy(() -> executeRequest(1)).isInstanceOf(VirtualMachineError.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anInitializerThatLacksAClassRejectsEveryRequest(int containmentVersion) throws IOException {
    installJar(
        "new Report();",
        """
        static class Missing {}
        static class Table { static Object value = new Missing(); }
        static class Report extends Table {}
        """);
    Result first = executeRequest(containmentVersion);
    assertThat(first.getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
    assertThat(executeRequest(containmentVersion)).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"new Report();", "String text = (String) (Object) new CounterService();"})
  void aCaughtFailureIsTheSameAtEveryUseAndInEveryClassLoader(String statement) throws IOException {
    installJar(
        "try { "
            + statement
            + " } catch (Throwable e) { return (\"\" + e + e.getCause()).hashCode(); }",
        """
        static class Table { static int value = Integer.parseInt("x"); }
        static class Report extends Table {}
        """);
    Result first = executeRequest(1);
    assertThat(first.getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
    assertThat(executeRequest(1)).isEqualTo(first);
    catalog = new ServiceCatalog(directory);
    assertThat(executeRequest(1)).isEqualTo(first);
  }

  @Test
  void anInitializerThatLacksMemoryNeverGivesAResult() throws IOException {
    installJar(
        "try { new Table(); } catch (Throwable e) {}",
        "static class Table { static { " + OUT_OF_MEMORY_STATEMENT + " } }");
    assertThat(catalog.findService(version.toBuilder().setContainmentVersion(1).build())).isEmpty();
    assertThatThrownBy(() -> ServiceJar.openJar(jar).getService(1))
        .hasMessageContaining("OutOfMemoryError");
  }

  @Test
  void aMissingClassIsAResultUnlessTheJdkHasItsPackage() throws IOException {
    installJar("if (name != null) throw new NoClassDefFoundError(new String(name));", "");
    for (String name :
        new String[] {"javax/xml/bind/JAXB", "javax/inject/Named", "com/sun/jna/Native"}) {
      assertThat(executeRequest(1, name).getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
    }
    assertThat(
            ModuleLayer.boot().modules().stream()
                .flatMap(module -> module.getPackages().stream())
                .filter(name -> name.matches("(javax|com[.]sun)[.].*")))
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThatThrownBy(() -> executeRequest(1, name.replace('.', '/') + "/A"))
                    .isInstanceOf(NoClassDefFoundError.class));
  }

  @Test
  void aStreamStopsAtTheAllocationLimit() throws IOException {
    installJar(
        "java.util.stream.IntStream.range(0, 85_000).mapToObj(java.math.BigInteger.ONE::shiftLeft).forEach(java.math.BigInteger::signum);",
        "");
    assertThatThrownBy(() -> executeRequest(1)).hasMessageContaining("one call allocated");
  }

  @Test
  void anUnlistedJdkCallStopsAtTheAllocationLimit() throws IOException {
    assertAllocationIsLimited(2, "String.format(\"%400000000s\", 1);");
  }

  @Test
  void joiningStringsStopsAtTheAllocationLimit() throws IOException {
    assertAllocationIsLimited(2, "String.join(\"y\".repeat(20_000), new String[20_000]);");
  }

  @Test
  void aJdkCallWithoutASizeArgumentStopsAtTheAllocationLimit() throws IOException {
    assertAllocationIsLimited(1, "\"x\".repeat(20_000).replace(\"x\", \"y\".repeat(20_000));");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var text = new StringBuilder(); for (int i = 0; i < 9_000; i++) text.setLength(i);",
        "var bytes = new byte[9_000]; for (int i = 0; i < 9_000; i++) java.util.Arrays.copyOfRange(bytes, i, i + 1);"
      })
  void existingElementsAreNoSteps(String statement) throws IOException {
    installJar(statement, "");
    assertThat(executeRequest(1).getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
  }

  @Test
  void aSingleJdkCallStopsAtTheAllocationLimit() throws IOException {
    assertAllocationIsLimited(1, "\"x\".repeat(400_000_000);");
  }

  private void assertAllocationIsLimited(int containmentVersion, String statement)
      throws IOException {
    installJar(statement, "");
    long startBytes = ServiceProcessProbe.readAllocatedBytes(directory);
    var _ = catchThrowable(() -> executeRequest(containmentVersion));
    assertThat(ServiceProcessProbe.readAllocatedBytes(directory) - startBytes)
        .as("allocated bytes")
        .isLessThan(300_000_000);
  }

  @Test
  void aCacheDoesNotChangeWhetherARequestReachesTheDepthLimit() throws IOException {
    assertCacheDoesNotChangeStatus(/* depthPerByte= */ 20_000, RESULT_STATUS_EXECUTED);
  }

  @Test
  void aCacheDeeperThanTheMarginDoesNotChangeARequest() throws IOException {
    assertCacheDoesNotChangeStatus(/* depthPerByte= */ 25_000, RESULT_STATUS_SERVICE_FAILED);
  }

  /** The loop has 1,000,000 iterations for each byte of the payload. */
  @ParameterizedTest
  @CsvSource({"12345678, RESULT_STATUS_EXECUTED", "123456789, RESULT_STATUS_BUDGET_EXCEEDED"})
  void aCacheDoesNotChangeWhetherARequestReachesTheStepLimit(String payload, ResultStatus status)
      throws IOException {
    installJar(
        "if (cache == null) cache = new byte[1_000_000]; for (int i = 0; i < name.length * 1_000_000; i++) {}",
        "static byte[] cache;");
    Result withEmptyCache = executeRequest(1, payload);
    assertThat(withEmptyCache.getStatus()).isEqualTo(status);
    assertThat(executeRequest(1, payload)).isEqualTo(withEmptyCache);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 15_000})
  void aCacheDoesNotChangeARequestThatFitsTheDefaultStack(int depthPerByte) throws IOException {
    assertCacheDoesNotChangeStatus(depthPerByte, RESULT_STATUS_EXECUTED);
  }

  @Test
  void theDepthLimitIsExactAndVersion0KeepsTheDefaultStack() throws IOException {
    // The frames of execute, computeStep and recurse(0) count too.
    installJar(
        "recurse(Integer.parseInt(new String(name)));",
        "static int recurse(int depth) { return depth == 0 ? 0 : recurse(depth - 1); }");
    assertThat(executeRequest(1, "32765").getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
    assertThat(executeRequest(1, "32766").getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
    assertThat(executeRequest(0, "256").getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
    assertThat(executeRequest(0, "500000").getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "try { computeStep(name); } finally { new Resource().close(); }",
        "try (Resource resource = new Resource()) { computeStep(name); }"
      })
  void aRecursionThatCallsTheJarWhileItUnwindsIsRejected(String statement) throws IOException {
    installJar(
        statement, "static class Resource implements AutoCloseable { public void close() {} }");
    assertThat(executeRequest(1).getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
  }

  @Test
  void aRecursionThatCopiesCollectionsIsRejected() throws IOException {
    installJar(
        "new java.util.ArrayList<>(ITEMS); computeStep(name);",
        "static final java.util.List<Integer> ITEMS = java.util.Collections.nCopies(4_096, 1);");

    assertThat(catchThrowable(() -> executeRequest(2))).isNull();
  }

  @Test
  void aRecursionWithLargeAllocationsInsideTheJdkIsRejected() throws IOException {
    installJar(
        "String text = TEXT + name.length; computeStep(name);",
        "static final String TEXT = \"x\".repeat(16_384);");
    assertThat(catchThrowable(() -> executeRequest(1))).isNull();
  }

  @Test
  void aRecursionWithLargeAllocationsIsRejected() throws IOException {
    installJar("ByteBuffer.allocate(16_384); computeStep(name);", "");
    assertThat(catchThrowable(() -> executeRequest(1))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "divide((int) String.class.getMethod(\"indexOf\", String.class).invoke(\"ab\", \"b\"));",
        "divide(StringBuilder.class.getConstructor(String.class).newInstance(\"a\").length());",
        "StringBuilder.class.newInstance();",
        "LOOKUP.unreflect(System.class.getMethod(\"nanoTime\"));",
        "LOOKUP.unreflect(String.class.getMethod(\"format\", String.class, Object[].class)).invoke(\"%s%s\", 1, 2);",
        "var exp = Math.class.getMethod(\"exp\", double.class); var handle = LOOKUP.unreflect(exp); for (double x = 0; x < 9; x += 0.01)"
            + " divide((double) exp.invoke(null, x) == StrictMath.exp(x) && (double) handle.invokeExact(x) == StrictMath.exp(x) ? 1 : 0);"
      })
  void deterministicCallsThroughReflectionExecute(String statement) throws IOException {
    installReflectiveJar(statement);

    assertThat(executeRequest(1).getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "System.class.getMethod(\"nanoTime\").invoke(null);",
        "java.util.Calendar.class.getMethod(\"getInstance\").invoke(null);",
        "java.util.Date.class.getConstructor().newInstance();",
        "java.util.Date.class.newInstance();",
        "LOOKUP.findStatic(System.class, \"nanoTime\", java.lang.invoke.MethodType.methodType(long.class)).invoke();",
        "LOOKUP.unreflectConstructor(java.util.Random.class.getConstructor()).invoke();"
      })
  void aForbiddenCallThroughReflectionIsRejected(String statement) throws IOException {
    installReflectiveJar(statement);
    assertThat(executeRequest(1).getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ByteBuffer.class.getMethod(\"allocate\", int.class).invoke(null, size);",
        "String.class.getMethod(\"repeat\", int.class).invoke(\"x\", size);",
        "StringBuilder.class.getConstructor(int.class).newInstance(size);",
        "LOOKUP.unreflect(String.class.getMethod(\"repeat\", int.class)).invoke(\"x\", size);",
        "var text = (StringBuilder) LOOKUP.unreflectConstructor(StringBuilder.class.getConstructor(int.class)).invokeExact(size);",
        "java.util.function.BiFunction<String, Integer, String> repeat = String::repeat; divide(repeat.apply(\"x\", size).length() == size ? 1 : 0);"
      })
  void anIndirectCallCountsItsElementsAsSteps(String statement) throws IOException {
    installReflectiveJar("int size = Integer.parseInt(new String(name)); " + statement);

    assertThat(executeRequest(1, "9").getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
    assertThat(executeRequest(1, "9000000").getStatus()).isEqualTo(RESULT_STATUS_BUDGET_EXCEEDED);
  }

  private void assertCacheDoesNotChangeStatus(int depthPerByte, ResultStatus expected)
      throws IOException {
    installJar(
        "resolveType(name.length * " + depthPerByte + ");",
        """
        static final java.util.Set<Integer> CACHE = new java.util.HashSet<>();
        static void resolveType(int id) { if (id > 0 && !CACHE.contains(id)) { resolveType(id - 1); CACHE.add(id); } }
        """);
    executeRequest(1, "a");
    assertThat(executeRequest(1, "ab").getStatus()).isEqualTo(expected);
    catalog = new ServiceCatalog(directory);
    assertThat(executeRequest(1, "ab").getStatus())
        .as("status with an empty cache")
        .isEqualTo(expected);
  }

  @Test
  @Timeout(value = 15, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBlockedInitializerDelaysOnlyCallersThatMayBlock() throws IOException {
    // Two jars share this semaphore through the service process's system properties.
    String permit =
        "((java.util.concurrent.Semaphore) System.getProperties().computeIfAbsent(\"permit\", _ -> new java.util.concurrent.Semaphore(0)))";
    // A load runs the initializers in two class loaders.
    installJar(permit + ".release(2);", "");
    Service releaser = catalog.findService(version).orElseThrow();
    installJar("", "static { " + permit + ".acquireUninterruptibly(); }");
    AtomicBoolean mayBlock = new AtomicBoolean();
    catalog = new ServiceCatalog(directory, mayBlock::get);

    assertThat(catalog.listJarDigests()).containsExactly(version.getJarDigest());
    assertThat(catalog.findService(version)).isEmpty();

    ServiceProcessProbe.readResult(releaser, "a");
    mayBlock.set(true);
    assertThat(catalog.findService(version)).isPresent();
  }

  @Test
  void aLaterContainmentVersionIsNotAvailable() throws IOException {
    installJar("", "");
    assertThat(catalog.findService(version.toBuilder().setContainmentVersion(4).build())).isEmpty();
  }

  private void installReflectiveJar(String statement) throws IOException {
    installJar(
        "try { " + statement + " } catch (Throwable e) { throw new IllegalStateException(e); }",
        """
        static final java.lang.invoke.MethodHandles.Lookup LOOKUP = java.lang.invoke.MethodHandles.lookup();
        static int divide(int divisor) { return 1 / divisor; }
        """);
  }

  private void installJar(String statement, String declarations) throws IOException {
    jar =
        CounterJars.buildJar(
            directory.resolve("counter.jar"),
            "computeStep(name)",
            declarations + " static long computeStep(byte[] name) { " + statement + " return 1; }");
    try (FileSystem entries = FileSystems.newFileSystem(jar)) {
      Files.deleteIfExists(entries.getPath("example/CounterService$Missing.class"));
    }
    version =
        ServiceVersion.newBuilder()
            .setName("counter")
            .setJarDigest(ServiceJar.openJar(jar).getDigest())
            .build();
    catalog = new ServiceCatalog(directory);
  }

  private Result executeRequest(int containmentVersion) {
    return executeRequest(containmentVersion, "tickets");
  }

  private Result executeRequest(int containmentVersion, String payload) {
    ServiceVersion selected = version.toBuilder().setContainmentVersion(containmentVersion).build();
    return new OfflineObject(ObjectState.EMPTY)
        .executeCall(
            catalog.findService(selected).orElseThrow(),
            new OfflineObject.Call(
                selected, Client.getDefaultInstance(), 0, 1, 1, ByteString.copyFromUtf8(payload)));
  }
}
