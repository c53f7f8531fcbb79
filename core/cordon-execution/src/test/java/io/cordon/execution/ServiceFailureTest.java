package io.cordon.execution;

import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_BATCH_FULL;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_BUDGET_EXCEEDED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_EXECUTED;
import static io.cordon.protocol.proto.ResultStatus.RESULT_STATUS_SERVICE_FAILED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.api.ServiceContext;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServiceFailureTest {
  private final ExecutorHarness harness = new ExecutorHarness();

  /** Returns the status of a request that increments the counter and then runs {@code action}. */
  private ResultStatus runAfterWrite(Consumer<ServiceContext> action) {
    harness.script =
        (context, payload) -> {
          byte[] count = ExecutorHarness.incrementCounter(context, payload);
          action.accept(context);
          return count;
        };
    return harness.executeRequest(harness.createRequest("r" + harness.height)).getStatus();
  }

  private static int recurseForever(ServiceContext context) {
    return recurseForever(context) + 1;
  }

  private static void ignoreFailure(Runnable operation) {
    try {
      operation.run();
    } catch (RuntimeException e) {
      // A service that hides the failure is what the tests are about.
    }
  }

  private List<SignedRequest> createRequests(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> harness.createRequest("r" + i).setPayload(Digests.encodeLong(i)).build())
        .map(harness.cluster::signRequest)
        .toList();
  }

  @Test
  void aDiscardedAttemptLeavesNoWriteFailureOrCharge() {
    List<SignedRequest> requests = createRequests(30);
    ExecutedBatch expected = harness.executeOn(harness.state, requests);
    harness.firstAttemptPrefix =
        context -> {
          ExecutorHarness.incrementCounter(context, Digests.encodeLong(0).toByteArray());
          ignoreFailure(() -> context.chargeBudget(Long.MAX_VALUE));
          throw new CachingService.DiscardedAttemptException();
        };

    ExecutedBatch repeated = harness.executeOn(harness.state, requests);

    assertThat(repeated.header()).isEqualTo(expected.header());
    assertThat(repeated.usedUnits()).isEqualTo(expected.usedUnits());
  }

  @Test
  void aBatchPaysForBothAttemptsOfARequestThatExceedsALimit() {
    harness.firstAttemptPrefix =
        _ -> {
          throw new CachingService.DiscardedAttemptException();
        };
    harness.script =
        (_, _) -> {
          throw new CachingService.LimitExceededException(new StackOverflowError());
        };

    assertThat(harness.executeBatch(createRequests(30)).failures()).hasSize(10);
  }

  @Test
  void anExceptionOrAStackOverflowDiscardsTheWrites() {
    assertThat(runAfterWrite(_ -> Integer.parseInt("x"))).isEqualTo(RESULT_STATUS_SERVICE_FAILED);
    assertThat(runAfterWrite(ServiceFailureTest::recurseForever))
        .isEqualTo(RESULT_STATUS_SERVICE_FAILED);
    harness.script = (_, _) -> null;
    assertThat(harness.executeRequest(harness.createRequest("null")).getStatus())
        .isEqualTo(RESULT_STATUS_SERVICE_FAILED);
    assertThat(harness.getCounter()).isZero();

    harness.script = ExecutorHarness::incrementCounter;
    assertThat(harness.executeRequest(harness.createRequest("r0")).getStatus())
        .isEqualTo(RESULT_STATUS_SERVICE_FAILED);
  }

  @Test
  void aFailureOfTheHostNeverBecomesAResult() {
    for (Error error : List.of(new OutOfMemoryError("test"), new NoClassDefFoundError("test"))) {
      assertThatThrownBy(
              () ->
                  runAfterWrite(
                      _ -> {
                        throw error;
                      }))
          .isSameAs(error);
      assertThatThrownBy(
              () ->
                  runAfterWrite(
                      _ -> {
                        throw new IllegalStateException(error);
                      }))
          .isSameAs(error);
    }
  }

  @Test
  void anExceededBudgetIsARejectionEvenIfTheServiceCatchesIt() {
    assertThat(runAfterWrite(context -> ignoreFailure(() -> context.chargeBudget(Long.MAX_VALUE))))
        .isEqualTo(RESULT_STATUS_BUDGET_EXCEEDED);
    assertThat(harness.getCounter()).isZero();
  }

  @Test
  void eachLimitAcceptsItsValueAndRejectsOneMore() {
    Map<Integer, BiFunction<ServiceContext, Integer, byte[]>> operations = new TreeMap<>();
    operations.put(
        ExecutionLimits.MAX_KEY_BYTES,
        (context, size) -> context.get(new byte[size]).orElse(new byte[0]));
    operations.put(
        ExecutionLimits.MAX_REQUEST_UNITS,
        (context, size) -> {
          context.chargeBudget(-5);
          context.chargeBudget(size);
          return new byte[0];
        });
    operations.forEach(this::assertLimit);
    assertLimit(Limits.MAX_RESULT_PAYLOAD_BYTES, (_, size) -> new byte[size]);
    assertLimit(
        ExecutionLimits.MAX_VALUE_BYTES,
        (context, size) -> {
          context.put(new byte[1], new byte[size]);
          return new byte[0];
        });
    assertThatCode(
            () -> StateChunk.verifyChunk(harness.state.getRoot(), 0, harness.state.exportChunk(0)))
        .doesNotThrowAnyException();
  }

  private void assertLimit(int limit, BiFunction<ServiceContext, Integer, byte[]> operation) {
    for (int size : new int[] {limit, limit + 1}) {
      harness.script = (context, _) -> operation.apply(context, size);
      assertThat(harness.executeRequest(harness.createRequest("r" + harness.height)).getStatus())
          .isEqualTo(size == limit ? RESULT_STATUS_EXECUTED : RESULT_STATUS_BUDGET_EXCEEDED);
    }
  }

  @Test
  void aBatchThatReadsAllItCanHasABoundedProofAndItsLastRequestsCanBeResent()
      throws InvalidMessageException {
    harness.state =
        ObjectStateTest.buildState(2500, ExecutionLimits.MAX_VALUE_BYTES, Entry.NEVER_EXPIRES);
    harness.script =
        (context, payload) -> {
          Random random = new Random(Arrays.hashCode(payload));
          for (int i = 0; i < 1000; i++) {
            ignoreFailure(() -> context.delete(("absent" + random.nextInt()).getBytes(UTF_8)));
          }
          return payload;
        };
    List<SignedRequest> requests = createRequests(Limits.MAX_BATCH_REQUESTS);
    ProofRecorder recorder = new ProofRecorder(harness.state);
    ExecutedBatch executed = harness.executeOn(recorder.getRecordedState(), requests);
    ByteString proof = recorder.encodeProof();
    assertThat(proof.size()).isBetween(4 << 20, ExecutionLimits.MAX_BATCH_UNITS);
    assertThat(executed.results().getLast().getStatus()).isEqualTo(RESULT_STATUS_BATCH_FULL);
    assertThat(
            harness
                .executeOn(ObjectState.decodeProof(harness.state.getRoot(), proof), requests)
                .header())
        .isEqualTo(executed.header());

    harness.script = ExecutorHarness::incrementCounter;
    assertThat(
            harness
                .executeOn(executed.state(), List.of(requests.getLast()))
                .results()
                .getFirst()
                .getStatus())
        .isEqualTo(RESULT_STATUS_EXECUTED);
  }

  @Test
  void aFullBatchOfOrdinaryRequestsFitsItsBudget() {
    harness.state = ObjectStateTest.buildState(50_000, 260, Entry.NEVER_EXPIRES);
    assertThat(harness.executeBatch(createRequests(Limits.MAX_BATCH_REQUESTS)).results())
        .allMatch(result -> result.getStatus() == RESULT_STATUS_EXECUTED);
  }

  @Test
  void aMissingPageStopsExecutionEvenIfTheServiceCatchesTheException()
      throws InvalidMessageException {
    ObjectState state = ObjectStateTest.buildState(1000, 260, Entry.NEVER_EXPIRES);
    ProofRecorder recorder = new ProofRecorder(state);
    harness.script = (_, payload) -> payload;
    harness.executeOn(recorder.getRecordedState(), createRequests(1));
    ObjectState partial = ObjectState.decodeProof(state.getRoot(), recorder.encodeProof());
    harness.script =
        (context, payload) -> {
          ignoreFailure(() -> context.get(payload));
          return payload;
        };
    assertThatThrownBy(() -> harness.executeOn(partial, createRequests(1)))
        .isInstanceOf(MissingStateException.class);
  }
}
