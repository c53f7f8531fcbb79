package io.cordon.cli;

import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_SERVICE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.execution.CachingService;
import io.cordon.execution.RuleSet;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No request sees what another has left in a service jar's objects. */
class ServiceIsolationTest {
  /** Lets a service return its own step count. */
  private static final String STEP_READER =
      """
      static long readRemainingSteps() throws Exception {
        Class<?> meter = Class.forName("io.cordon.manager.containment.CallMeter");
        var current = meter.getDeclaredField("CURRENT");
        var steps = meter.getDeclaredField("remainingSteps");
        current.setAccessible(true);
        steps.setAccessible(true);
        return steps.getLong(((ScopedValue<?>) current.get(null)).get());
      }
      """;

  @TempDir Path directory;
  private Path jar;
  private Service service;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      return ++total;                          | static long total;
      return ++self.total;                     | static CounterService self; long total; { self = this; }
      return (flag = !flag) ? ++b * ++c * ++s * (long) (++f * ++d) : 0; | static boolean flag; static byte b; static char c; static short s; static float f; static double d;
      return ++TABLE[0][1];                    | static final int[][] TABLE = new int[2][2];
      return ++Lazy.total;                     | static class Lazy { static long total; }
      return MAP.merge(1, 1, Integer::sum);    | static final java.util.Map<Integer, Integer> MAP = new java.util.concurrent.ConcurrentHashMap<>();
      return TEXT.append(1).length();          | static final StringBuilder TEXT = new StringBuilder();
      return NEXT.getAsLong();                 | static final java.util.function.LongSupplier NEXT = new java.util.concurrent.atomic.AtomicLong()::incrementAndGet;
      return ++LOCAL.get()[0];                 | static final ThreadLocal<int[]> LOCAL = ThreadLocal.withInitial(() -> new int[1]); static { LOCAL.get()[0] = 5; }
      return ++VALUES.get(String.class)[0];    | static final ClassValue<int[]> VALUES = new ClassValue<>() { protected int[] computeValue(Class<?> type) { return new int[1]; } };
      int n = ++WEAK.get()[0]; WEAK.clear(); return n; | static final java.lang.ref.Reference<int[]> WEAK = new java.lang.ref.WeakReference<>(new int[1]);
      return MAP.merge("key", 1, Integer::sum); | static final java.util.Map<String, Integer> MAP = new java.util.WeakHashMap<>();
          return ++MAP.get("key")[0];              | static final java.util.Map<String, int[]> MAP = java.util.Collections.synchronizedMap(new java.util.WeakHashMap<>(java.util.Map.of("key", new int[1])));
          return PROXY.hashCode();                 | static final Object PROXY = java.lang.reflect.Proxy.newProxyInstance(Service.class.getClassLoader(), new Class<?>[0], new java.lang.reflect.InvocationHandler() { int total; public Object invoke(Object p, java.lang.reflect.Method m, Object[] a) { return ++total; } });
          return ++PHANTOM.total;                  | static class Phantom extends java.lang.ref.PhantomReference<Object> { int total; Phantom() { super("", null); } } static final Phantom PHANTOM = new Phantom();
          return ++LOADER.total;                   | static class Loader extends ClassLoader { int total; } static final Loader LOADER = new Loader();
          return ++REQUEST.payload()[0];           | static final io.cordon.api.EncodedRequest REQUEST = new io.cordon.api.EncodedRequest(new byte[1], new byte[1]);
          var f = Box.class.getDeclaredFields()[0]; f.setAccessible(true); f.setInt(BOX, BOX.total + 1); return BOX.total; | static class Box { final int total = "".length(); } static final Box BOX = new Box();
          int n = FIELD.isAccessible() ? 2 : 1; FIELD.setAccessible(true); return n; | static final java.lang.reflect.Field FIELD = CounterService.class.getDeclaredFields()[0];
          return ++Holder.total;                   | static class Missing {} static class Holder { static Missing optional; static long total; }
      return PROXY.hashCode();                 | static final Object PROXY = java.lang.reflect.Proxy.newProxyInstance(CounterService.class.getClassLoader(), new Class<?>[0], new java.lang.reflect.InvocationHandler() { int total; public Object invoke(Object p, java.lang.reflect.Method m, Object[] a) { return ++total; } });
      INFLATER.setInput(new byte[] {1, 1, 0, -2, -1, 7}); return INFLATER.inflate(new byte[8]); | static final java.util.zip.Inflater INFLATER = new java.util.zip.Inflater(true);
      return BUFFER.put(3, (byte) (BUFFER.get(3) + 1)).get(3) - 5; | static final java.nio.ByteBuffer BUFFER = java.nio.ByteBuffer.allocateDirect(4).put(3, (byte) 5);
      return VIEW.put(0, VIEW.get(0) + 1).get(0); | static final java.nio.IntBuffer VIEW = java.nio.ByteBuffer.allocateDirect(8).slice(4, 4).asIntBuffer();
      return (int) HANDLE.invoke(0, 1) + 1;    | static final java.lang.invoke.MethodHandle HANDLE = java.lang.invoke.MethodHandles.arrayElementVarHandle(int[].class).toMethodHandle(java.lang.invoke.VarHandle.AccessMode.GET_AND_ADD).bindTo(new int[1]);
      """)
  void eachRequestStartsFromTheInitialState(String body, String declarations) throws IOException {
    buildJar(body, declarations);
    for (int version = 0; version <= ServiceJar.CONTAINMENT_VERSION; version++) {
      loadService(version);

      assertThat(List.of(readResult("a"), readResult("a"), readResult("b"))).containsOnly(1L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anErrorInTheInitializerOfAnUnusedClassDoesNotPreventLoading(int version) throws IOException {
    buildJar(
        "return 1;", "static class Unused { static { if (true) throw new AssertionError(); } }");
    loadService(version);

    assertThat(readResult("a")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aStringOutsideLatin1HasItsSpecifiedHash(int version) throws IOException {
    buildJar("return new String(name, \"UTF-8\").hashCode();", "");
    loadService(version);

    for (String name : List.of("€", "Wałęsa")) {
      assertThat(readResult(name)).isEqualTo(name.hashCode());
    }
  }

  @Test
  void aReplayWithTheOptimizedStringHashUsesItInInitializersToo() throws IOException {
    buildJar(
        "return name.length == 0 ? Units.HASH : new String(name, \"UTF-8\").hashCode();",
        "static class Units { static final int HASH = new String(new char[] {956, 103}).hashCode(); }");
    ServiceVersion version =
        ServiceVersion.newBuilder()
            .setName("counter")
            .setContainmentVersion(2)
            .setJarDigest(ServiceJar.openJar(jar).getDigest())
            .build();
    Service legacy =
        new ServiceCatalog(directory).findLegacyService(version, RuleSet.RELEASE_0_4).orElseThrow();
    service = ((CachingService) legacy).selectMode(CachingService.ReplayMode.OPTIMIZED_STRING_HASH);
    assertThat(readResult("μg")).isEqualTo("μg".hashCode());

    assertThatCode(() -> assertThat(readResult("")).isEqualTo("μg".hashCode()))
        .doesNotThrowAnyException();
  }

  @Test
  void anInflaterThatARequestClosedIsOpenInTheNextRequest() throws IOException {
    buildJar(
        "try (INFLATER) { INFLATER.setInput(new byte[] {1, 1, 0, -2, -1, 7}); return INFLATER.inflate(new byte[8]); }",
        "static final java.util.zip.Inflater INFLATER = new java.util.zip.Inflater(true);");
    loadService(ServiceJar.CONTAINMENT_VERSION);

    assertThat(List.of(readResult("a"), readResult("a"), readResult("b"))).containsOnly(1L);
  }

  @Test
  void aDeflaterStartsEachRequestWithAnEmptyStream() throws IOException {
    buildJar(
        "DEFLATER.setInput(name); DEFLATER.finish(); return DEFLATER.deflate(new byte[64]);",
        "static final java.util.zip.Deflater DEFLATER = new java.util.zip.Deflater();");
    loadService(2);

    assertThat(readResult("a")).isPositive().isEqualTo(readResult("a"));
  }

  /** The input is a reference to the dictionary's six bytes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INFLATER.setDictionary(\"xabcdefx\".getBytes(), 1, 6);",
        "INFLATER.setDictionary(java.nio.ByteBuffer.allocateDirect(7).put(\"xabcdef\".getBytes()).position(1));",
        "INFLATER.setDictionary(\"abc\".getBytes()); INFLATER.setDictionary(\"def\".getBytes());",
        "INFLATER.setDictionary(\"uvw\".getBytes()); INFLATER.reset(); INFLATER.setDictionary(\"abcdef\".getBytes());",
        "INFLATER.setInput(new byte[] {0, 6, 0, -7, -1, 97, 98, 99, 100, 101, 102}); INFLATER.inflate(new byte[8]);"
      })
  void anInflaterStartsEachRequestWithTheDictionaryOfItsInitializer(String initializer)
      throws IOException {
    buildJar(
        """
        byte[] output = new byte[8];
        INFLATER.setInput(new byte[] {-125, -112, 0});
        int length = INFLATER.inflate(output);
        INFLATER.reset();
        INFLATER.setDictionary(name);
        return new String(output, 0, length).hashCode();
        """,
        """
        static final java.util.zip.Inflater INFLATER = new java.util.zip.Inflater(true);
        { try { %s } catch (Exception e) { throw new IllegalStateException(e); } }
        """
            .formatted(initializer));
    for (int version = 0; version <= ServiceJar.CONTAINMENT_VERSION; version++) {
      loadService(version);

      assertThat(List.of(readResult("uvwxyz"), readResult("a"), readResult("b")))
          .containsOnly((long) "abcdef".hashCode());
    }
  }

  @Test
  void aDeflaterStartsEachRequestWithTheDictionaryAndLevelOfItsInitializer() throws IOException {
    buildJar(
        """
        if (name.length == 1) DEFLATER.setLevel(0);
        DEFLATER.setInput(name);
        DEFLATER.finish();
        while (!DEFLATER.finished()) DEFLATER.deflate(new byte[64]);
        return DEFLATER.getBytesWritten();
        """,
        """
        static final java.util.zip.Deflater DEFLATER = new java.util.zip.Deflater(9, true);
        { DEFLATER.setDictionary("_abcdefghijklmnopqrstuvwxyz".getBytes()); }
        """);
    for (int version = 0; version <= 2; version++) {
      loadService(version);
      long compressedLength = readResult("abcdefghijklmnopqrstuvwxyz");
      readResult("a");

      assertThat(readResult("abcdefghijklmnopqrstuvwxyz"))
          .isEqualTo(compressedLength)
          .isLessThan(8);
    }
  }

  @Test
  void concurrentRequestsShareNoState() throws Exception {
    buildJar(
        "for (int i = 0; i < 100_000; i++) total++; return total;", "static volatile long total;");
    loadService(ServiceJar.CONTAINMENT_VERSION);
    Callable<Long> request = () -> readResult("a");

    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      assertThat(threads.invokeAll(Collections.nCopies(40, request)))
          .extracting(Future::get)
          .containsOnly(100_000L);
    }
  }

  @Test
  void aGarbageCollectionEvictsNothingDuringARequest() throws IOException {
    buildJar(
        """
        var reference = new java.lang.ref.WeakReference<>(new Object(), new java.lang.ref.ReferenceQueue<>());
        var indirect = java.util.Optional.of(new Object()).map(java.lang.ref.WeakReference::new).get();
        var map = new java.util.WeakHashMap<Object, Object>() {};
        map.computeIfAbsent(new Object(), _ -> 1);
        var sizedMap = java.util.WeakHashMap.newWeakHashMap(1);
        sizedMap.put(new Object(), 1);
        var reflected = java.lang.ref.WeakReference.class.getConstructor(Object.class).newInstance(new Object());
        System.gc();
        return sizedMap.keySet().iterator().hasNext() && reflected.get() != null && reference.get() != null && indirect.get() != null && map.keySet().iterator().hasNext() ? 1 : 0;
        """,
        "");
    loadService(ServiceJar.CONTAINMENT_VERSION);

    assertThat(readResult("a")).isEqualTo(1);
  }

  @Test
  void objectsOfTheWholeJvmAreNotRestored() throws IOException {
    buildJar(
        "if (name.length > 1) LOG.setUseParentHandlers(false); return LOG.getUseParentHandlers() ? 1 : 0;",
        "static final java.util.logging.Logger LOG = java.util.logging.Logger.getLogger(\"isolation\");");
    loadService(ServiceJar.CONTAINMENT_VERSION);

    assertThat(List.of(readResult("a"), readResult("change"), readResult("a")))
        .containsExactly(1L, 0L, 0L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "System.setProperty(\"isolation\", \"1\");",
        "System.class.getMethod(\"clearProperty\", String.class).invoke(null, \"isolation\");",
        "java.security.Security.removeProvider(\"isolation\");"
      })
  void aRequestCannotChangeTheWholeJvm(String statement) throws IOException {
    buildJar(statement + " return 1;", "");
    loadService(ServiceJar.CONTAINMENT_VERSION);

    assertThat(ServiceProcessProbe.executeRequest(service, "a").getStatus())
        .isEqualTo(RESULT_STATUS_SERVICE_FAILED);
  }

  @Test
  void theStepsOfJacksonAndProtobufDependOnNeitherEarlierRequestsNorTheProcess() throws Exception {
    buildJar(
        """
        String json = "{\\"kind\\":\\"LARGE\\",\\"counts\\":{\\"%s\\":[1]}}".formatted(new String(name));
        String text = mapper.writeValueAsString(mapper.readValue(json, Item.class));
        com.google.protobuf.StringValue.parseFrom(com.google.protobuf.StringValue.of(text).toByteArray()).toString();
        return readRemainingSteps();
        """,
        STEP_READER
            + """
            enum Kind { SMALL, LARGE }
            record Item(Kind kind, java.util.Map<String, java.util.List<Integer>> counts) {}
            static final com.fasterxml.jackson.databind.ObjectMapper mapper = new com.fasterxml.jackson.databind.ObjectMapper();
            """);
    for (Class<?> type :
        List.of(ObjectMapper.class, JsonParser.class, JsonProperty.class, ByteString.class)) {
      bundleLibrary(Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()));
    }
    loadService(ServiceJar.CONTAINMENT_VERSION);

    long firstResult = readResult("a");
    readResult("another");

    assertThat(readResult("a")).isEqualTo(firstResult);
    ServiceProcessProbe.findProcess().destroyForcibly();
    assertThat(readResult("a")).isEqualTo(firstResult);
  }

  private void buildJar(String body, String declarations) throws IOException {
    jar =
        CounterJars.buildJar(
            directory.resolve("counter.jar"),
            "computeStep(name)",
            "%s static long computeStep(byte[] name) { try { %s } catch (Throwable e) { throw new IllegalStateException(e); } }"
                .formatted(declarations, body));
    try (FileSystem entries = FileSystems.newFileSystem(jar)) {
      Files.deleteIfExists(entries.getPath("example/CounterService$Missing.class"));
    }
  }

  private void bundleLibrary(Path library) throws IOException {
    try (FileSystem source = FileSystems.newFileSystem(library);
        FileSystem target = FileSystems.newFileSystem(jar);
        Stream<Path> paths = Files.walk(source.getPath("com"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.getPath(path.toString());
        Files.createDirectories(copy.getParent());
        Files.copy(path, copy);
      }
    }
  }

  private void loadService(int containmentVersion) throws IOException {
    service = ServiceJar.openJar(jar).getService(containmentVersion);
  }

  private long readResult(String payload) {
    return ServiceProcessProbe.readResult(service, payload);
  }
}
