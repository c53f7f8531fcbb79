package io.cordon.cluster.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.LogDriver;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.proto.Payload;
import org.junit.jupiter.api.Test;

class PackedVotesTest {
  private static Payload createVotes(int voteCount) {
    Payload.Builder payload = Payload.newBuilder().addResignedReplicaIds(9);
    for (int i = 0; i < voteCount; i++) {
      payload
          .addVotesBuilder()
          .setReplicaId(ReplicaIds.createReplicaId(i, 1 + i % 7))
          .setBatchDigest(LogDriver.createDigest(i))
          .setExpiryMs(1_800_000_000_000L + i % 3 * 40);
    }
    return payload.build();
  }

  @Test
  void columnsHoldTheSameVotesInUnder40BytesEach() {
    Payload payload = createVotes(50);
    Payload packed = PackedVotes.packVotes(payload);
    assertThat(PackedVotes.listVotes(packed)).isEqualTo(payload.getVotesList());
    assertThat(packed.getResignedReplicaIdsList()).containsExactly(9L);
    assertThat(packed.getSerializedSize()).isLessThan(50 * 40);
  }

  @Test
  void packingNeverEnlargesAPayload() {
    assertThat(PackedVotes.packVotes(createVotes(0))).isEqualTo(createVotes(0));
    assertThat(PackedVotes.packVotes(createVotes(1))).isEqualTo(createVotes(1));
  }

  @Test
  void columnsOfUnequalLengthsCountAsEmpty() {
    Payload.Builder payload = PackedVotes.packVotes(createVotes(5)).toBuilder();
    payload.getVoteColumnsBuilder().addReplicaIds(1);
    assertThat(PackedVotes.listVotes(payload.build())).isEmpty();
    payload.getVoteColumnsBuilder().addExpiryIncrementsMs(1);
    assertThat(PackedVotes.listVotes(payload.build())).isEmpty();
  }
}
