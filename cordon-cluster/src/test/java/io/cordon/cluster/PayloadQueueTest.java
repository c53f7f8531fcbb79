package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Challenge;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PayloadQueueTest {
  private static final int REGULAR_BYTES = 16 << 10;

  private final PayloadQueue queue = new PayloadQueue();

  @Test
  void theQuotasFitInOneBlock() {
    assertThat(Arrays.stream(PayloadSection.values()).mapToInt(PayloadSection::getQuotaBytes).sum())
        .isLessThanOrEqualTo(512 << 10);
    // The votes have two fields.
    assertThat(Payload.getDescriptor().getFields()).hasSize(PayloadSection.values().length + 1);
  }

  @Test
  void duplicatesAreDroppedWhileQueuedAndAcceptedAfterwards() throws InvalidMessageException {
    Payload payload = createVotes(1, 3).addResignedReplicaIds(7).build();
    for (int repeat = 0; repeat < 2; repeat++) {
      queue.addPayload(0, payload);
      queue.addPayload(1, payload);
      assertThat(PayloadSection.parsePayload(takeRegularPayload()))
          .isEqualTo(PackedVotes.packVotes(payload));
      assertThat(queue.isEmpty()).isTrue();
    }
  }

  @Test
  void aFloodingHostIsBoundedAndDelaysNeitherOtherHostsNorOtherSections()
      throws InvalidMessageException {
    queue.addPayload(
        0, createVotes(1, 100_000).addJoins(Join.newBuilder().setReplicaId(1)).build());
    queue.addPayload(1, createVotes(2, 100).build());
    assertThat(queue.getItemCount()).isLessThan(6_000);
    Payload payload = PayloadSection.parsePayload(takeRegularPayload());
    assertThat(PackedVotes.listVotes(payload))
        .filteredOn(vote -> vote.getReplicaId() == 2)
        .hasSize(100);
    assertThat(payload.getJoinsList()).hasSize(1);
  }

  @Test
  void wrongRootsDoNotDelayTheCorroborationOfAnExclusion() throws InvalidMessageException {
    Payload.Builder flood = Payload.newBuilder();
    for (int height = 1; height <= 2_000; height++) {
      flood.addCorroborationsBuilder().getWrongRootBuilder().setHeight(height);
    }
    queue.addPayload(0, flood.build());
    Corroboration exclusion = Corroboration.newBuilder().setAccusedHost(5).build();
    queue.addPayload(0, Payload.newBuilder().addCorroborations(exclusion).build());
    assertThat(PayloadSection.parsePayload(takeRegularPayload()).getCorroborationsList())
        .contains(exclusion);
  }

  @Test
  void aLargeBatchWaitsForAnExtensionAndDelaysNoOtherHost() throws InvalidMessageException {
    Batch large = createBatch(0, 60 << 10);
    queue.addPayload(0, Payload.newBuilder().addInlineBatches(large).build());
    queue.addPayload(1, Payload.newBuilder().addInlineBatches(createBatch(1, 100)).build());

    assertThat(PayloadSection.parsePayload(takeRegularPayload()).getInlineBatchesList())
        .containsExactly(createBatch(1, 100));
    queue.addPayload(1, createVotes(1, 10_000).addInlineBatches(createBatch(2, 10 << 10)).build());
    ByteString extended =
        queue.takePayload(REGULAR_BYTES, PayloadLimits.EXTENSION_BYTES, Integer.MAX_VALUE);

    assertThat(PayloadSection.parsePayload(extended).getInlineBatchesList()).contains(large);
    assertThat(extended.size()).isLessThanOrEqualTo(REGULAR_BYTES + PayloadLimits.EXTENSION_BYTES);
  }

  @Test
  void headersAndVotesKeepTheirSharesOfAFullBlock() throws InvalidMessageException {
    Payload.Builder backlog = createVotes(1, 2_000);
    for (int i = 0; i < 500; i++) {
      backlog.addInlineBatches(createBatch(i, 100));
      backlog.addChallengesBuilder().setHeight(i);
      backlog
          .addHeadersBuilder()
          .getHeaderBuilder()
          .setHeight(i)
          .setStateRoot(LogDriver.createDigest(i));
    }
    queue.addPayload(0, backlog.build());

    ByteString encoding = takeRegularPayload();

    Payload payload = PayloadSection.parsePayload(encoding);
    assertThat(encoding.size()).isLessThanOrEqualTo(REGULAR_BYTES);
    assertThat(
            Payload.newBuilder()
                .addAllHeaders(payload.getHeadersList())
                .build()
                .getSerializedSize())
        .isGreaterThan(REGULAR_BYTES * 5 / 8 - 64);
    assertThat(PackedVotes.listVotes(payload)).hasSizeGreaterThan(100);
    assertThat(payload.getInlineBatchesCount()).isGreaterThan(5);
  }

  @Test
  void aBacklogLosesTheItemsThatTheLogHasOvertaken() throws InvalidMessageException {
    LogDriver driver = LogDriver.startGroup(13, 1, 7, LogDriver.createPacedParameters(400));
    List<Member> members = driver.getMembers(0);
    Member first = members.getFirst();
    Batch ordered = driver.createBatch(0, first);
    Batch tallied = driver.createBatch(0, first);
    Batch waiting = driver.createBatch(0, first);
    driver.addVotes(ordered, members.subList(1, 6));
    driver.addVotes(tallied, List.of(first));
    driver.applyCommit();
    Payload.Builder backlog =
        Payload.newBuilder()
            .addInlineBatches(ordered)
            .addInlineBatches(waiting)
            .addHeaders(driver.signHeader(first, 1, LogDriver.CORRECT_ROOT));
    Stream.of(ordered, tallied, waiting)
        .forEach(batch -> backlog.addVotes(LogDriver.createVote(batch, first)));
    queue.addPayload(0, backlog.build());
    queue.takePayload(0, 0, 0);

    queue.removeStaleItems(driver.machine);

    Payload payload = PayloadSection.parsePayload(takeRegularPayload());
    assertThat(PackedVotes.listVotes(payload))
        .containsExactly(LogDriver.createVote(waiting, first));
    assertThat(payload.getInlineBatchesList()).containsExactly(waiting);
    assertThat(payload.getHeadersList()).isEmpty();
  }

  @Test
  void inlineBatchesAboveTheAllowanceWaitInOrder() throws InvalidMessageException {
    for (int object = 0; object < 3; object++) {
      queue.addPayload(0, Payload.newBuilder().addInlineBatches(createBatch(object, 10)).build());
    }

    assertThat(
            PayloadSection.parsePayload(queue.takePayload(REGULAR_BYTES, 0, 2))
                .getInlineBatchesList())
        .containsExactly(createBatch(0, 10), createBatch(1, 10));
    assertThat(queue.getItemCount()).isOne();
  }

  private ByteString takeRegularPayload() {
    return queue.takePayload(REGULAR_BYTES, 0, Integer.MAX_VALUE);
  }

  private static Batch createBatch(int object, int byteCount) {
    Batch.Builder batch = Batch.newBuilder().setObject(object);
    batch.addRequestsBuilder().setSignature(ByteString.copyFrom(new byte[byteCount]));
    return batch.build();
  }

  @Test
  void aPayloadIsRejectedOneItemAboveAQuota() throws InvalidMessageException {
    Payload.Builder payload =
        Payload.newBuilder()
            .addAllChallenges(Collections.nCopies(128, Challenge.getDefaultInstance()));
    assertThat(PayloadSection.parsePayload(payload.build().toByteString()))
        .isEqualTo(payload.build());
    payload.addChallengesBuilder();
    assertThatThrownBy(() -> PayloadSection.parsePayload(payload.build().toByteString()))
        .hasMessageContaining("CHALLENGES exceeds its quota");
  }

  private static Payload.Builder createVotes(long replicaId, int voteCount) {
    Payload.Builder payload = Payload.newBuilder();
    for (int i = 0; i < voteCount; i++) {
      payload.addVotesBuilder().setReplicaId(replicaId).setBatchDigest(LogDriver.createDigest(i));
    }
    return payload;
  }
}
