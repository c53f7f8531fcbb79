package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Challenge;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Payload;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class PayloadQueueTest {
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
      queue.add(0, payload);
      queue.add(1, payload);
      assertThat(PayloadSection.parsePayload(queue.takePayload()))
          .isEqualTo(PackedVotes.packVotes(payload));
      assertThat(queue.isEmpty()).isTrue();
    }
  }

  @Test
  void aFloodingHostIsBoundedAndDelaysNeitherOtherHostsNorOtherSections()
      throws InvalidMessageException {
    queue.add(0, createVotes(1, 100_000).addJoins(Join.newBuilder().setReplicaId(1)).build());
    queue.add(1, createVotes(2, 100).build());
    assertThat(queue.getItemCount()).isLessThan(6_000);
    Payload payload = PayloadSection.parsePayload(queue.takePayload());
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
    queue.add(0, flood.build());
    Corroboration exclusion = Corroboration.newBuilder().setAccusedHost(5).build();
    queue.add(0, Payload.newBuilder().addCorroborations(exclusion).build());
    assertThat(PayloadSection.parsePayload(queue.takePayload()).getCorroborationsList())
        .contains(exclusion);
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
