package io.cordon.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ExecutionConfig;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.SignedRequest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExpiryHorizonTest {
  private static final int ENTRY_COUNT = 100;
  private static final long EXPIRY_MS = ExecutorHarness.START_MS;

  private final ExecutorHarness harness = new ExecutorHarness();

  @BeforeEach
  void storeEntries() {
    harness.state = buildState(EXPIRY_MS);
  }

  @Test
  void aRaisedRetentionKeepsEntriesThatWereWrittenBefore() {
    assertThat(countVisibleEntries(9_999, 10_000)).isEqualTo(ENTRY_COUNT);
    assertThat(countVisibleEntries(30_000, 50_000)).isEqualTo(ENTRY_COUNT);
    assertThat(countVisibleEntries(49_999, 50_000)).isEqualTo(ENTRY_COUNT);
    assertThat(countVisibleEntries(50_000, 50_000)).isZero();
  }

  @Test
  void anEntryThatIsWrittenAfterItsExpiryIsRetained() {
    harness.logTimeMs = EXPIRY_MS + 1;
    harness.retentionMs = OptionalLong.of(10_000);
    harness.script =
        (context, payload) -> {
          context.put(new byte[1], payload, EXPIRY_MS);
          return payload;
        };
    harness.executeRequest(harness.createRequest("write"));
    assertThat(countVisibleEntries(9_999, 10_000)).isEqualTo(ENTRY_COUNT);
  }

  @Test
  void aLoweredRetentionDeletesAtOnceAndRaisingItAgainRevivesNothing() {
    assertThat(countVisibleEntries(10_000, 50_000)).isEqualTo(ENTRY_COUNT);
    assertThat(countVisibleEntries(10_000, 10_000)).isZero();
    assertThat(harness.state.getEntryCount()).isGreaterThan(ENTRY_COUNT);
    assertThat(countVisibleEntries(10_001, Long.MAX_VALUE)).isZero();
  }

  @Test
  void purgingFollowsTheRetentionForServiceEntriesOnlyAndReplaysFromAProof()
      throws InvalidMessageException {
    countVisibleEntries(0, 50_000);
    for (int expectedCount : List.of(ENTRY_COUNT + 1, 1)) {
      harness.logTimeMs += 30_000;
      for (int batch = 0; batch < 5; batch++) {
        ProofRecorder recorder = new ProofRecorder(harness.state);
        harness.executeOn(recorder.getRecordedState(), List.of());
        ObjectState partial =
            ObjectState.decodeProof(harness.state.getRoot(), recorder.encodeProof());
        assertThat(harness.executeBatch(List.of()).header())
            .isEqualTo(harness.executeOn(partial, List.of()).header());
      }
      assertThat(harness.state.getEntryCount()).isEqualTo(expectedCount);
    }
  }

  @Test
  void aLongerRetentionRevivesNothingBelowTheHorizonOfTheConfiguration() {
    setMinHorizon(EXPIRY_MS - 1);
    assertThat(countVisibleEntries(10_000, 50_000)).isEqualTo(ENTRY_COUNT);
    setMinHorizon(EXPIRY_MS);
    assertThat(countVisibleEntries(10_001, 50_000)).isZero();
  }

  @Test
  void aRestoredStateKeepsTheHorizonOfItsConfiguration() {
    assertThat(ExpiryHorizon.storeMinHorizon(harness.state, createConfig(0)))
        .isSameAs(harness.state);
    harness.state = ExpiryHorizon.storeMinHorizon(harness.state, createConfig(EXPIRY_MS - 1));
    assertThat(countVisibleEntries(10_000, 50_000)).isEqualTo(ENTRY_COUNT);
    harness.state = ExpiryHorizon.storeMinHorizon(harness.state, createConfig(EXPIRY_MS));
    assertThat(countVisibleEntries(10_001, 50_000)).isZero();
  }

  @Test
  void anEmptyBatchNeedsNoServiceAndKeepsRetainedEntriesFromContainmentVersion1() {
    ServiceResolver missingJar = _ -> Optional.empty();
    ExecutionConfig.Builder config = harness.clients.getConfig().toBuilder();
    Batch empty = Batch.getDefaultInstance();
    OrderEntry entry = OrderEntry.getDefaultInstance();
    assertThat(missingJar.findService(config.getService(), entry, empty)).isEmpty();
    config.getServiceBuilder().setContainmentVersion(1);
    assertThat(missingJar.findService(config.getService(), entry, empty)).isPresent();
    assertThat(
            missingJar.findService(
                config.getService(),
                entry,
                Batch.newBuilder().addRequests(SignedRequest.getDefaultInstance()).build()))
        .isEmpty();

    harness.clients = new ClientDirectory(harness.cluster.getGenesis(), config.build());
    harness.logTimeMs = EXPIRY_MS + 10_000;
    harness.executeBatch(List.of());

    assertThat(countVisibleEntries(10_001, 50_000)).isEqualTo(ENTRY_COUNT);
  }

  private void setMinHorizon(long horizonMs) {
    harness.clients = new ClientDirectory(harness.cluster.getGenesis(), createConfig(horizonMs));
  }

  private ExecutionConfig createConfig(long horizonMs) {
    return harness.clients.getConfig().toBuilder().setMinHorizonMs(horizonMs).build();
  }

  private static ObjectState buildState(long expiresAtMs) {
    StateBuilder builder = new StateBuilder();
    for (byte key = 0; key < ENTRY_COUNT; key++) {
      builder.put(new byte[] {key}, new byte[100], expiresAtMs);
    }
    return builder.buildState();
  }

  private int countVisibleEntries(long sinceExpiryMs, long retentionMs) {
    harness.logTimeMs = EXPIRY_MS + sinceExpiryMs;
    harness.retentionMs = OptionalLong.of(retentionMs);
    harness.script =
        (context, _) ->
            new byte
                [(int)
                    IntStream.range(0, ENTRY_COUNT)
                        .filter(key -> context.get(new byte[] {(byte) key}).isPresent())
                        .count()];
    return harness
        .executeRequest(harness.createRequest("read-" + harness.height))
        .getPayload()
        .size();
  }
}
