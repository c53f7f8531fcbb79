package io.cordon.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.api.ServiceContext;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.SignedRequest;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A failed read of the state ends the whole batch, whatever the service does about it. */
class StateFailureTest {
  private static final byte[] DENIAL = "denied".getBytes(UTF_8);

  private static final List<MemoryPageStore.ReadFault> FAULTS =
      List.of(
          _ -> {
            throw new IOException("read error");
          },
          _ -> {
            throw new IllegalStateException("defect of the store");
          },
          _ -> new byte[0],
          bytes -> new byte[bytes.length],
          bytes -> Arrays.copyOf(bytes, bytes.length / 2),
          bytes -> {
            bytes[bytes.length - 1] ^= 1;
            return bytes;
          });

  /** What a service does after it has caught the failure. */
  private static final List<Function<ServiceContext, byte[]>> HANDLERS =
      List.of(
          _ -> DENIAL,
          _ -> null,
          _ -> new byte[1 << 20],
          context -> context.get(DENIAL).orElse(DENIAL),
          context -> {
            context.chargeBudget(Long.MAX_VALUE);
            return DENIAL;
          },
          _ -> {
            throw new IllegalStateException("no cause");
          },
          _ -> {
            throw new StackOverflowError();
          },
          _ -> {
            throw new NoClassDefFoundError();
          },
          _ -> {
            throw new CachingService.DiscardedAttemptException();
          },
          _ -> {
            throw new CachingService.LimitExceededException(new StackOverflowError());
          });

  private final ObjectState initial = ObjectStateTest.buildState(1000, 260, Entry.NEVER_EXPIRES);
  private final MemoryPageStore store = new MemoryPageStore();
  private final ExecutorHarness harness = new ExecutorHarness();
  private final List<SignedRequest> requests =
      List.of(harness.cluster.signRequest(harness.createRequest("r").build()));

  /** The fault lasts only for the service's read, so that no later read can report it. */
  private void assertEveryHandlerFails(
      ObjectState state, MemoryPageStore.ReadFault fault, Class<?> expectedType) {
    for (Function<ServiceContext, byte[]> handler : HANDLERS) {
      Function<ServiceContext, byte[]> attempt =
          context -> {
            store.readFault = fault;
            try {
              return context.get(ObjectStateTest.encodeKey(1)).orElseThrow();
            } catch (Throwable _) {
              store.readFault = bytes -> bytes;
              return handler.apply(context);
            }
          };
      harness.firstAttemptPrefix = attempt::apply;
      harness.script = (_, _) -> DENIAL;
      assertThatThrownBy(() -> harness.executeOn(state, requests)).isInstanceOf(expectedType);
      harness.firstAttemptPrefix = _ -> {};
      harness.script = (context, _) -> attempt.apply(context);
      assertThatThrownBy(() -> harness.executeOn(state, requests)).isInstanceOf(expectedType);
    }
  }

  @Test
  void aReadErrorOrADamagedRecordVoidsTheBatchAndARetryHasTheRightResult() throws IOException {
    ObjectState stored = new StoredStates(store, new NodeCache(1 << 20)).writeState(initial);
    for (MemoryPageStore.ReadFault fault : FAULTS) {
      assertEveryHandlerFails(stored, fault, StateReadException.class);
    }
    harness.script = ExecutorHarness::incrementCounter;
    assertThat(harness.executeOn(stored, requests).header())
        .isEqualTo(harness.executeOn(initial, requests).header());
  }

  @Test
  void aStackOverflowInsideTheStoreVoidsTheBatch() throws IOException {
    assertEveryHandlerFails(
        new StoredStates(store, new NodeCache(0)).writeState(initial),
        _ -> {
          throw new StackOverflowError();
        },
        StackOverflowError.class);
  }

  @Test
  void aMissingSubtreeVoidsTheBatch() throws InvalidMessageException {
    ProofRecorder recorder = new ProofRecorder(initial);
    harness.script = (_, _) -> DENIAL;
    harness.executeOn(recorder.getRecordedState(), requests);
    assertEveryHandlerFails(
        ObjectState.decodeProof(initial.getRoot(), recorder.encodeProof()),
        bytes -> bytes,
        MissingStateException.class);
  }
}
