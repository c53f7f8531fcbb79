package io.cordon.cli;

import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_EXECUTED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_SERVICE_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.evidence.ExecutionInput;
import io.cordon.evidence.WrongExecutionBuilder;
import io.cordon.execution.CachingService;
import io.cordon.execution.CachingService.ReplayMode;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.RuleSet;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.manager.ServiceCatalog;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.replica.execution.ExecutionPipeline.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each {@link ServiceCatalog} stands for one host, with its own caches. */
class ServiceCacheEvidenceTest extends JarBatchFixture {
  private static final String RECURSIVE_CACHE =
      """
      static final java.util.Set<Integer> CACHE = new java.util.HashSet<>();
      static void resolveType(int id) { if (id > 0 && !CACHE.contains(id)) { resolveType(id - 1); CACHE.add(id); } }
      static long computeStep(byte[] name) { resolveType(name.length * 25_000); return 1; }
      """;

  /**
   * The JDK calls {@code equals} once for each probe, and the probes depend on an identity hash.
   */
  private static final String LOOKUPS_AND_LOOP =
      """
      enum Kind { SMALL, MEDIUM, LARGE }
      record Key(int code, Kind kind) {}
      static Key createKey(int index) { return new Key(index / 3 * 7_919, Kind.values()[index % 3]); }
      static final java.util.Set<Key> KEYS = java.util.Set.copyOf(java.util.stream.IntStream.range(0, 3_000).mapToObj(index -> createKey(index)).toList());
      static long computeStep(byte[] name) {
        for (int index = 0; index < 6_000; index++) KEYS.contains(createKey(index));
        for (int count = Integer.parseInt(new String(name)); count > 0; count--) {}
        return 1;
      }
      """;

  @Test
  void aRunningAndARestartedHostComputeTheSameHeader() throws IOException {
    installJar(RECURSIVE_CACHE);
    ServiceCatalog runningHost = new ServiceCatalog(directory);
    executeBatch(runningHost, createInput("a"));
    ExecutionInput input = createInput("ab");

    ExecutedBatch executed = executeBatch(runningHost, input);

    assertThat(executed.results().getFirst().getStatus()).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
    assertThat(executeBatch(new ServiceCatalog(directory), input).header())
        .isEqualTo(executed.header());
  }

  @Test
  void aLieAboutARequestThatExceedsALimitIsEvidence() throws Exception {
    installJar(RECURSIVE_CACHE);

    assertThat(accuseWrongRoot(createInput("a", "ab")).hasWrongExecution()).isTrue();
  }

  @Test
  void aLieAboutRequestsWithinTheLimitsIsEvidence() throws Exception {
    installJar(RECURSIVE_CACHE);

    assertThat(accuseWrongRoot(createInput("a", "b")).hasWrongExecution()).isTrue();
  }

  @Test
  void aHostDoesNotRejectARequestForTheWorkOfAnEviction() throws IOException {
    installJar(
        """
        static int entryCount;
        static long computeStep(byte[] name) { if (++entryCount > 1) for (int i = 0; i < 20_000_000; i++) {} return 1; }
        """);

    assertThat(executeBatch(new ServiceCatalog(directory), createInput("a", "b")).results())
        .hasSize(2)
        .allMatch(result -> result.getStatus() == RESULT_STATUS_EXECUTED);
  }

  @Test
  void correctHostsAgreeOnRequestsAtTheStepLimit() throws IOException {
    installJar(LOOKUPS_AND_LOOP);
    ServiceCatalog host = new ServiceCatalog(directory);

    for (ExecutionInput input : findInputsAtStepLimit(host)) {
      assertThat(computeHeadersOfOtherHosts(input))
          .as("headers at the step limit")
          .containsOnly(executeBatch(host, input).header());
    }
  }

  @Test
  void noHeaderOfACorrectHostIsEvidenceAtTheStepLimit() throws Exception {
    installJar(LOOKUPS_AND_LOOP);
    ServiceCatalog accuser = new ServiceCatalog(directory);

    for (ExecutionInput input : findInputsAtStepLimit(accuser)) {
      for (ResultHeader header : computeHeadersOfOtherHosts(input)) {
        assertThatThrownBy(() -> buildEvidence(accuser, input, header))
            .isInstanceOf(InvalidMessageException.class);
      }
    }
    assertThat(accuseWrongRoot(createInput("1000000")).hasWrongExecution()).isTrue();
  }

  @Test
  void aLieAtTheStepLimitIsEvidenceUnlessAnEarlierReleaseCanHaveSignedIt() throws Exception {
    installJar(LOOKUPS_AND_LOOP);
    assertThat(accuseWrongRoot(createInput("9000000")).hasWrongExecution()).isTrue();

    containmentVersion = 1;
    installJar(LOOKUPS_AND_LOOP);
    assertThat(accuseWrongRoot(createInput("9000000")).hasWrongExecution()).isTrue();
    ruleSet = RuleSet.RELEASE_0_3;
    assertThatThrownBy(() -> accuseWrongRoot(createInput("5000000")))
        .isInstanceOf(InvalidMessageException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aHeightOfAnEarlierReleaseReplaysWithItsHashesInitializersAndCaches(int oldVersion)
      throws IOException {
    containmentVersion = oldVersion;
    installJar(
        """
        record Key(Object identity) {}
        static int fillTable() { var keys = new java.util.HashSet<Key>(); while (keys.size() < 5_000) keys.add(new Key(new Object())); return 1; }
        static class StaticTable { static final int SIZE = fillTable(); }
        static int cachedCount;
        static long computeStep(byte[] name) {
          if (name[0] == 'r') return fillTable();
          if (name[0] == 's') return StaticTable.SIZE;
          while (cachedCount < name.length * 6_000_000) cachedCount++;
          return 1;
        }
        """);
    ServiceCatalog host = new ServiceCatalog(directory);
    ruleSet = RuleSet.RELEASE_0_3;
    assertThat(executeBatch(host, createInput("request", "static", "c", "cc")).results())
        .extracting(Result::getStatus)
        .containsExactly(
            RESULT_STATUS_EXECUTED,
            RESULT_STATUS_EXECUTED,
            RESULT_STATUS_EXECUTED,
            RESULT_STATUS_EXECUTED);

    ruleSet = RuleSet.CURRENT;
    assertThat(executeBatch(host, createInput("request", "c", "cc")).results())
        .extracting(result -> result.getStatus() == RESULT_STATUS_EXECUTED)
        .containsExactly(false, true, false);
  }

  @Test
  void theLegacyProcessConstructsTheFirstJarFirst() throws IOException {
    containmentVersion = 0;
    ruleSet = RuleSet.RELEASE_0_3;
    installJar(
        """
        { System.getProperties().put("firstJar", ""); }
        static long computeStep(byte[] name) { return 1; }
        """);
    ServiceVersion firstVersion = version;
    Files.move(directory.resolve("a.jar"), directory.resolve("first.jar"));
    installJar(
        "static long computeStep(byte[] name) { return System.getProperties().containsKey(\"firstJar\") ? 1 : 1 / 0; }");
    ServiceCatalog host = new ServiceCatalog(directory);
    assertThat(host.findService(firstVersion)).isPresent();

    assertThat(executeBatch(host, createInput("a")).results().getFirst().getStatus())
        .isEqualTo(RESULT_STATUS_EXECUTED);
  }

  @Test
  void onlyAHeightOfRelease040KeepsTheEntriesOfAWeakMapAndIsNoEvidence() throws Exception {
    containmentVersion = 2;
    installJar(
        """
        static final java.util.Map<String, Integer> MAP = new java.util.WeakHashMap<>();
        static long computeStep(byte[] name) { return MAP.merge("key", 1, Integer::sum); }
        """);
    ServiceCatalog host = new ServiceCatalog(directory);
    assertThat(listCounts(executeBatch(host, createInput("a", "b")))).containsExactly(1L, 1L);
    assertThat(accuseWrongRoot(createInput("a")).hasWrongExecution()).isTrue();
    ruleSet = RuleSet.RELEASE_0_4;
    assertThat(listCounts(executeBatch(host, createInput("a", "b")))).containsExactly(1L, 2L);
    assertThatThrownBy(() -> accuseWrongRoot(createInput("a")))
        .hasMessageContaining("before protocol version 5");
  }

  /** The signer's cache was filled or empty, and the replay's is the opposite. */
  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, true", "1, false"})
  void aReplayFindsTheSignedOutcomeOfARequestWhoseCacheDecidedTheStepLimit(
      int oldVersion, boolean isSignerWarm) throws IOException {
    containmentVersion = oldVersion;
    ruleSet = RuleSet.RELEASE_0_3;
    installJar(
        """
        static boolean isWarm;
        static long computeStep(byte[] name) {
          isWarm |= name[0] == 'w';
          for (int i = 0; name[0] == 'l' && !isWarm && i < 20_000_000; i++) {}
          return 1;
        }
        """);
    ServiceCatalog signer = new ServiceCatalog(directory);
    ServiceCatalog upgradedHost = new ServiceCatalog(directory);
    executeBatch(isSignerWarm ? signer : upgradedHost, createInput("warm"));
    ExecutionInput input = createInput("a", "loop", "b");
    ResultHeader signed = executeBatch(signer, input).header();
    assertThat(executeBatch(upgradedHost, input).header()).isNotEqualTo(signed);

    Service service = upgradedHost.findService(version, input.entry(), input.batch()).orElseThrow();
    Step step = new Step(input, service, executor, header -> !header.equals(signed));

    assertThat(step.executeBatch(ObjectState.EMPTY).header()).isEqualTo(signed);
  }

  @Test
  @ExpectedFailure(
      reason = "Nothing recorded a cache that an earlier release filled before the copy's snapshot",
      messagePattern = "(?s)count of the replay.*2L.*1L")
  void aReplayFindsASignedResultThatCameFromACache() throws IOException {
    containmentVersion = 2;
    ruleSet = RuleSet.RELEASE_0_4;
    installJar(
        """
        static final java.util.Map<String, Integer> MAP = new java.util.WeakHashMap<>();
        static long computeStep(byte[] name) { return MAP.computeIfAbsent("key", _ -> name.length); }
        """);
    ServiceCatalog signer = new ServiceCatalog(directory);
    executeBatch(signer, createInput("aa"));
    ExecutionInput input = createInput("b");
    ResultHeader signed = executeBatch(signer, input).header();
    Service service =
        new ServiceCatalog(directory)
            .findService(version, input.entry(), input.batch())
            .orElseThrow();
    Step step = new Step(input, service, executor, header -> !header.equals(signed));
    assertThat(listCounts(step.executeBatch(ObjectState.EMPTY)).getFirst())
        .as("count of the replay")
        .isEqualTo(2L);
  }

  /** Today's process stands in for the optimized code of 0.4.0, in which the hash did not throw. */
  @Test
  void aReplayFindsASignedResultThatNeededAnOptimizedStringHash() throws IOException {
    containmentVersion = 2;
    installJar(
        "static long computeStep(byte[] name) { return new String(name, java.nio.charset.StandardCharsets.UTF_8).hashCode(); }");
    ServiceCatalog host = new ServiceCatalog(directory);
    ExecutionInput currentInput = createInput("Wałęsa");
    Service signer =
        host.findService(version, currentInput.entry(), currentInput.batch()).orElseThrow();
    ruleSet = RuleSet.RELEASE_0_4;
    ExecutionInput input = createInput("Wałęsa");
    ExecutedBatch signed =
        new Step(input, signer, executor, _ -> false).executeBatch(ObjectState.EMPTY);
    assertThat(listCounts(signed)).containsExactly((long) "Wałęsa".hashCode());

    Service service = host.findService(version, input.entry(), input.batch()).orElseThrow();
    Step step = new Step(input, service, executor, header -> !header.equals(signed.header()));
    assertThat(step.executeBatch(ObjectState.EMPTY).results().getFirst().getStatus())
        .as("status of the replay")
        .isEqualTo(RESULT_STATUS_EXECUTED);
  }

  /** Under 0.4.0, the hash threw before the JVM compiled it, and after a deoptimization. */
  @ParameterizedTest
  @CsvSource({"a, 0, 11433", "c, 11371, 0"})
  void aReplayFindsABatchDuringWhichTheStringHashWasOptimized(
      char throwingName, long firstCount, long lastCount) throws IOException {
    containmentVersion = 2;
    ruleSet = RuleSet.RELEASE_0_4;
    installJar(
        """
        static long computeStep(byte[] name) { try { return new String(name, java.nio.charset.StandardCharsets.UTF_8).hashCode(); } catch (NullPointerException e) { return 0; } }
        """);
    ServiceCatalog host = new ServiceCatalog(directory);
    ExecutionInput input = createInput("a€", "b€", "c€");
    Service service = host.findService(version, input.entry(), input.batch()).orElseThrow();
    Service optimized = host.findService(version).orElseThrow();
    Service signer =
        new Service() {
          @Override
          public String getName() {
            return "counter";
          }

          @Override
          public byte[] execute(ServiceContext context, byte[] payload) {
            return (payload[0] == throwingName ? service : optimized).execute(context, payload);
          }
        };
    ExecutedBatch signed =
        new Step(input, signer, executor, _ -> false).executeBatch(ObjectState.EMPTY);
    assertThat(listCounts(signed)).containsExactly(firstCount, 11_402L, lastCount);

    Step step = new Step(input, service, executor, header -> !header.equals(signed.header()));
    assertThat(step.executeBatch(ObjectState.EMPTY).header()).isEqualTo(signed.header());
  }

  @Test
  void aReplayRepeatsTheFailureOfAStringHashAfterTheJvmHasOptimizedIt() throws IOException {
    containmentVersion = 2;
    ruleSet = RuleSet.RELEASE_0_4;
    installJar(
        """
        static long computeStep(byte[] name) { long sum = 0;
          for (int i = 0; i < 500_000; i++) sum += new String(name, java.nio.charset.StandardCharsets.UTF_8).hashCode();
          return sum; }
        """);
    ServiceCatalog host = new ServiceCatalog(directory);
    ExecutionInput input = createInput("Wałęsa", "€");
    Service service = host.findService(version, input.entry(), input.batch()).orElseThrow();
    Service optimized = ((CachingService) service).selectMode(ReplayMode.OPTIMIZED_STRING_HASH);
    for (int round = 0; round < 10; round++) {
      Step step = new Step(input, optimized, executor, _ -> false);
      assertThat(step.executeBatch(ObjectState.EMPTY).results())
          .map(result -> result.getStatus())
          .containsExactly(RESULT_STATUS_EXECUTED, RESULT_STATUS_SERVICE_FAILED);
    }
    assertThat(executeBatch(host, input).results().getFirst().getStatus())
        .isEqualTo(RESULT_STATUS_SERVICE_FAILED);
  }

  @Test
  void aReplayMayAllocateMoreThanANewRequest() throws IOException {
    containmentVersion = 1;
    ruleSet = RuleSet.RELEASE_0_3;
    installJar(
        """
        static Object garbage;
        static long computeStep(byte[] name) {
          for (int i = 0; i < 400; i++) garbage = new java.util.concurrent.atomic.AtomicLongArray(1 << 17);
          return 1;
        }
        """);
    ServiceCatalog host = new ServiceCatalog(directory);
    // JUnit would end the JVM on an OutOfMemoryError.
    assertThatCode(
            () -> assertThat(listCounts(executeBatch(host, createInput("a")))).containsOnly(1L))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "2, RELEASE_0_4, 3000000, 6",
    "2, CURRENT, 3000000, 2",
    "3, CURRENT, 3000000, 2",
    "3, CURRENT, 9000000, 1",
    "3, CURRENT, 60000, 6"
  })
  void theStepsOfOneClientInABatchAreLimited(
      int newVersion, RuleSet rules, int iterationCount, int expectedCount) throws IOException {
    ruleSet = rules;
    containmentVersion = newVersion;
    installJar(
        "static long computeStep(byte[] name) { for (int i = Integer.parseInt(new String(name)); i > 0; i--) {} return 1; }");
    String[] payloads = new String[6];
    Arrays.setAll(payloads, index -> String.valueOf(iterationCount + index));
    assertThat(executeBatch(new ServiceCatalog(directory), createInput(payloads)).results())
        .filteredOn(result -> result.getStatus() != ResultStatus.RESULT_STATUS_BATCH_FULL)
        .hasSize(expectedCount);
  }

  /** Returns the longest loop that {@code host} executes, and the shortest that it rejects. */
  private List<ExecutionInput> findInputsAtStepLimit(ServiceCatalog host) {
    int count = 0;
    for (int increment = 1 << 23; increment > 0; increment /= 2) {
      ExecutedBatch executed = executeBatch(host, createInput(String.valueOf(count + increment)));
      count += executed.results().getFirst().getStatus() == RESULT_STATUS_EXECUTED ? increment : 0;
    }
    assertThat(count).isPositive();
    return List.of(createInput(String.valueOf(count)), createInput(String.valueOf(count + 1)));
  }

  private List<ResultHeader> computeHeadersOfOtherHosts(ExecutionInput input) {
    return Stream.generate(() -> executeBatch(new ServiceCatalog(directory), input).header())
        .limit(3)
        .toList();
  }

  private Evidence accuseWrongRoot(ExecutionInput input) throws InvalidMessageException {
    ServiceCatalog accuser = new ServiceCatalog(directory);
    ResultHeader header = executeBatch(accuser, input).header();
    return buildEvidence(
        accuser, input, header.toBuilder().setStateRoot(header.getPreviousStateRoot()).build());
  }

  private Evidence buildEvidence(
      ServiceCatalog accuser, ExecutionInput input, ResultHeader disputed)
      throws InvalidMessageException {
    WrongExecution statements =
        WrongExecution.newBuilder()
            .setDisputed(SignedHeader.newBuilder().setHeader(disputed))
            .build();
    return new WrongExecutionBuilder(executor, accuser)
        .buildEvidence(statements, ObjectState.EMPTY, List.of(input));
  }
}
