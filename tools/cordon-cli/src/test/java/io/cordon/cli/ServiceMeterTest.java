package io.cordon.cli;

import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_EXECUTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.cordon.api.Service;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.manager.ServiceCatalog;
import io.cordon.manager.ServiceJar;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.ServiceVersion;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The meter's threads, attempts and allocations must not change a request's outcome. */
class ServiceMeterTest {
  @TempDir Path directory;
  private ServiceVersion version;
  private Service service;
  private int containmentVersion = 1;

  @Test
  void aThreadLocalCacheDoesNotChangeWhetherARequestReachesTheStepLimit() throws IOException {
    loadService(
        "CACHE.get(); for (int i = 0; i < 8_000_000; i++) {} return 1;",
        "static final ThreadLocal<byte[]> CACHE = ThreadLocal.withInitial(() -> new byte[1_000_000]);");

    assertThat(executeRequest().getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
  }

  @Test
  void aSecondAttemptHasTheSamePayloadAndStackTraceAsAFirst() throws IOException {
    loadService(
        "if (cache == null) cache = new byte[9_000_000];"
            + " return ++name[0] + java.util.Arrays.toString(new Throwable().getStackTrace()).hashCode();",
        "static byte[] cache;");

    Result withEmptyCache = executeRequest();

    assertThat(withEmptyCache.getStatus()).isEqualTo(RESULT_STATUS_EXECUTED);
    assertThat(executeRequest()).isEqualTo(withEmptyCache);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"bits.set(i);", "text.setLength(200);", "getter.invoke(\"x\", arguments);"})
  void checkingAJdkCallAllocatesNothing(String statement) throws IOException {
    loadService(
        """
        try {
          var bits = new java.util.BitSet();
          var text = new StringBuilder();
          var getter = String.class.getMethod("length");
          var arguments = new Object[0];
          for (int i = 0; i < 1_000_000; i++) %s
          return 1;
        } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }
        """
            .formatted(statement),
        "");
    long startBytes = ServiceProcessProbe.readAllocatedBytes(directory);

    // JUnit would end the JVM on the allocation limit's OutOfMemoryError.
    assertThatCode(() -> assertThat(executeRequest().getStatus()).isEqualTo(RESULT_STATUS_EXECUTED))
        .doesNotThrowAnyException();

    assertThat(ServiceProcessProbe.readAllocatedBytes(directory) - startBytes)
        .isLessThan(16_000_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new java.util.HashSet<>(LIST);",
        "new java.util.TreeMap<>().putAll(MAP);",
        "new java.util.LinkedList<>().addAll(0, LIST);",
        "java.util.Collections.addAll(new java.util.ArrayList<>(), ARRAY);",
        "LIST.toArray();",
        "ARRAY.clone();",
        "new StringBuilder(TEXT);",
        "java.util.Optional.of(LIST).map(java.util.List::copyOf);",
        "java.util.Optional.of(LIST).map(java.util.List::toArray);",
        "try { java.util.List.class.getMethod(\"toArray\").invoke(LIST); } catch (ReflectiveOperationException e) {}"
      })
  void aRecursionThatCopiesReachesTheStepLimit(String statement) throws IOException {
    containmentVersion = 2;
    loadService(
        statement + " return computeStep(name);",
        """
        static final java.util.List<Integer> LIST = java.util.stream.IntStream.range(0, 4_096).boxed().toList();
        static final java.util.Map<Integer, Integer> MAP = LIST.stream().collect(java.util.stream.Collectors.toMap(i -> i, i -> i));
        static final Object[] ARRAY = LIST.toArray();
        static final String TEXT = "x".repeat(16_384);
        """);

    assertThatCode(
            () -> assertThat(executeRequest().getStatus()).isEqualTo(RESULT_STATUS_BUDGET_EXCEEDED))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 3000, RESULT_STATUS_EXECUTED",
    "2, 600, RESULT_STATUS_EXECUTED",
    "2, 700, RESULT_STATUS_BUDGET_EXCEEDED"
  })
  void copiesAreStepsFromContainmentVersion2(
      int selectedVersion, int iterationCount, ResultStatus status) throws IOException {
    containmentVersion = selectedVersion;
    loadService(
        """
        var list = java.util.Collections.nCopies(1_000, 1);
        for (int i = 0; i < %d; i++) try {
          list.toArray();
          java.util.Optional.of(list).map(java.util.List::toArray);
          java.util.List.class.getMethod("toArray").invoke(list);
        } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }
        return 1;
        """
            .formatted(iterationCount),
        "");

    assertThat(executeRequest().getStatus()).isEqualTo(status);
  }

  private void loadService(String body, String declarations) throws IOException {
    Path jar =
        CounterJars.buildJar(
            directory.resolve("counter.jar"),
            "computeStep(name)",
            declarations + " static long computeStep(byte[] name) { " + body + " }");
    version =
        ServiceVersion.newBuilder()
            .setName("counter")
            .setContainmentVersion(containmentVersion)
            .setJarDigest(ServiceJar.openJar(jar).getDigest())
            .build();
    service = new ServiceCatalog(directory).findService(version).orElseThrow();
  }

  private Result executeRequest() {
    return new OfflineObject(ObjectState.EMPTY)
        .executeCall(
            service,
            new OfflineObject.Call(
                version, Client.getDefaultInstance(), 0, 1, 1, ByteString.copyFromUtf8("tickets")));
  }
}
