package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quota;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.BatchBudget;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Host 0 sends one host full batches that the log never orders. */
class UnorderedBatchFloodTest {
  private static final int DOMAIN_COUNT = 10;
  private static final int SHARD_COUNT = 8;
  private static final int MEMBER = 1;
  private static final int ENDORSER = 9;
  private static final int BATCH_REQUESTS = 400;
  private static final long MAX_RESERVED_TOKENS =
      Quota.scaleLimit(BatchBudget.MAX_RESERVED_TOKENS, DOMAIN_COUNT);
  private static final long TOKENS_PER_SECOND =
      Quota.scaleLimit(BatchBudget.TOKENS_PER_SECOND, DOMAIN_COUNT);

  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(4).setObjects(SHARD_COUNT, 4),
          _ -> InitialStateSource.NONE,
          1);
  private int batchCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberChecksUnorderedBatchesOnlyAtTheRateOfTheirDomain(boolean isForged) {
    Consumer<Batch> sender = this::sendToMember;
    runFlood(MEMBER, Table.REPLICA_BATCHES, 12, isForged, sender);

    assertThat(runFlood(MEMBER, Table.REPLICA_BATCHES, 4, isForged, sender) * BATCH_REQUESTS)
        .as("requests accepted in 4 s")
        .isLessThanOrEqualTo(2 * 4 * TOKENS_PER_SECOND);
    long voteCount = harness.countVotes(MEMBER);
    assertThat(harness.incrementCounter(2)).as("through another domain").isEqualTo(1);
    assertThat(harness.countVotes(MEMBER)).isGreaterThan(voteCount);
  }

  @Test
  void aDomainInDebtStillGetsItsRequestsOrdered() {
    runFlood(MEMBER, Table.REPLICA_BATCHES, 8, /* isForged= */ false, this::sendToMember);
    harness.blockChannel(3, Channel.REPLICA);
    harness.log.filter = (host, _) -> host != 3;

    assertThat(harness.incrementCounter(0)).isEqualTo(1);
  }

  @Test
  void theBatchesThatOneDomainHasInFlightAreBoundedOverAllShards() {
    for (int index = 0; index < 40 * SHARD_COUNT; index++) {
      sendToMember(createBatch(index % SHARD_COUNT, 5_000, /* isForged= */ false));
    }
    harness.cluster.runForMs(500);

    assertThat((long) listKeys(MEMBER, Table.REPLICA_BATCHES).size() * BATCH_REQUESTS)
        .isBetween(MAX_RESERVED_TOKENS / 2, MAX_RESERVED_TOKENS);
  }

  @Test
  void anEndorserChecksForgedBatchesOnlyAtTheRateOfTheirDomain() {
    assertEndorserRate(/* isForged= */ true);
  }

  @Test
  @ExpectedFailure(
      reason = "An endorser releases the cost of an authentic batch, even if it is never ordered",
      messagePattern = "requests accepted in 4 s")
  void anEndorserChecksAuthenticUnorderedBatchesOnlyAtTheRateOfTheirDomain() {
    assertEndorserRate(/* isForged= */ false);
  }

  private void assertEndorserRate(boolean isForged) {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
    harness.cluster.runForMs(100);
    Consumer<Batch> sender =
        batch ->
            harness.sendMessage(
                0,
                ENDORSER,
                Channel.ENDORSEMENT,
                EndorsementMessage.newBuilder().addProposals(batch).build());
    assertThat(runFlood(ENDORSER, Table.PROPOSED_BATCHES, 10, isForged, sender)).isPositive();

    assertThat(runFlood(ENDORSER, Table.PROPOSED_BATCHES, 4, isForged, sender) * BATCH_REQUESTS)
        .as("requests accepted in 4 s")
        .isLessThanOrEqualTo(2 * 4 * TOKENS_PER_SECOND);
  }

  /** Sends 50 batches a second, and returns how many of them {@code receiver} has stored. */
  private long runFlood(
      int receiver, Table table, int seconds, boolean isForged, Consumer<Batch> sender) {
    Set<Object> keys = listKeys(receiver, table);
    int initialCount = keys.size();
    for (int index = 0; index < 50 * seconds; index++) {
      sender.accept(createBatch(0, 900, isForged));
      harness.cluster.runForMs(20);
      keys.addAll(listKeys(receiver, table));
    }
    return keys.size() - initialCount;
  }

  private Set<Object> listKeys(int host, Table table) {
    return new HashSet<>(harness.getHost(host).getLogStorage().listKeys(table));
  }

  private Batch createBatch(int shard, long lifetimeMs, boolean isForged) {
    SignedRequest request = harness.createRequest(0, shard, "batch " + batchCount++);
    ByteString wrongSignature = ByteString.copyFrom(new byte[SignatureScheme.SIGNATURE_BYTES]);
    return Batch.newBuilder()
        .setShard(shard)
        .setProposerReplicaId(harness.log.groups.get(shard).findMember(0).getReplicaId())
        .setExpiryMs(harness.cluster.getScheduler().getWallTimeMs() + lifetimeMs)
        .addAllRequests(Collections.nCopies(BATCH_REQUESTS - 1, request))
        .addRequests(isForged ? request.toBuilder().setSignature(wrongSignature).build() : request)
        .build();
  }

  private void sendToMember(Batch batch) {
    harness.sendMessage(
        0, MEMBER, Channel.REPLICA, ReplicaMessage.newBuilder().addBatches(batch).build());
  }
}
