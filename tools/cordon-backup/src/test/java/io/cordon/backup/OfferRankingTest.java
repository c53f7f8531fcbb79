package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.backup.OfferRanking.RankedOffer;
import io.cordon.execution.ObjectState;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.StateOffer;
import io.cordon.protocol.proto.StateOffers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OfferRankingTest {
  /** The log writes the root of an empty initial state as no bytes. */
  private static final StateOffer INITIAL_CHECKPOINT = StateOffer.getDefaultInstance();

  @Test
  void anOfferOfTheEmptyInitialStateIsTheSettledCheckpoint() {
    assertThat(rankOffer(createOffer(0, ObjectState.EMPTY.getRoot())))
        .containsExactly(new RankedOffer(INITIAL_CHECKPOINT, List.of(0)));
  }

  @Test
  void anotherRootAtTheSettledHeightIsDropped() {
    assertThat(rankOffer(createOffer(0, ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]))))
        .isEmpty();
  }

  @Test
  void anEmptyStateAtALaterHeightKeepsItsHeight() {
    StateOffer offer = createOffer(1, ObjectState.EMPTY.getRoot());
    assertThat(rankOffer(offer)).containsExactly(new RankedOffer(offer, List.of(0)));
  }

  private static StateOffer createOffer(long height, ByteString root) {
    return StateOffer.newBuilder().setHeight(height).setStateRoot(root).build();
  }

  private static List<RankedOffer> rankOffer(StateOffer offer) {
    return OfferRanking.rankOffers(
        Map.of(0, StateOffers.newBuilder().addOffers(offer).build()),
        INITIAL_CHECKPOINT,
        /* trustsHosts= */ true,
        List.of(0),
        TestCluster.newBuilder().setDomains(4, 1).setObjects(1, 4).build().getRoster());
  }
}
