package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.SigningFence;
import io.cordon.protocol.proto.View;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptHeightsTest {
  private static final long HEAD_HEIGHT = 3;

  /**
   * Each word is one member's results from height 1. It is faulted after them; "?" is no answer.
   */
  @ParameterizedTest
  @CsvSource({
    "a a a a a a a, 1",
    "abc abd abe abf abg abh abi, 2",
    "ab ab a a a a a, 1",
    "ab ab ab a a a a, 2",
    "ab ab ? a a a a, 2",
    "? ? a a a a a, 1",
    "? ? ? a a a a, 3"
  })
  void aHeightIsKeptIfThreeOfSevenMembersCanAgreeOnIt(String results, long expectedHeight) {
    View.Builder view = View.newBuilder().setReplicaCount(7);
    Map<Integer, HostStatus> statuses = new HashMap<>();
    for (String word : results.split(" ")) {
      int host = view.getMembersCount();
      view.addMembersBuilder().setHost(host);
      ReplicaStatus.Builder status =
          ReplicaStatus.newBuilder()
              .setFirstOriginalHeight(1)
              .setFence(SigningFence.getDefaultInstance())
              .setPhase("faulted")
              .setExecutedHeight(word.length());
      word.chars().forEach(result -> status.addResultDigests(Digests.encodeLong(result)));
      if (!word.equals("?")) {
        statuses.put(host, HostStatus.newBuilder().addReplicas(status).build());
      }
    }
    assertThat(planAbandonment(view.build(), statuses).getFirstHeight() - 1)
        .isEqualTo(expectedHeight);
  }

  /** Each word is one faulted member's fence, as certified and ordered height; "-" is none. */
  @ParameterizedTest
  @CsvSource({
    "1:3 1:3 1:3 -, 2",
    "1:3 1:3 1:3 0:3, 2",
    "1:3 1:3 - -, 4",
    "1:3 1:3 0:3 -, 4",
    "1:3 1:3 1:4 1:4, 4"
  })
  void aMemberWithoutAMatchingFenceCountsAsASigner(String fences, long expectedFirstHeight) {
    View.Builder view = View.newBuilder().setReplicaCount(4);
    Map<Integer, HostStatus> statuses = new HashMap<>();
    for (String word : fences.split(" ")) {
      int host = view.getMembersCount();
      view.addMembersBuilder().setHost(host);
      ReplicaStatus.Builder status =
          ReplicaStatus.newBuilder()
              .setFirstOriginalHeight(1)
              .setPhase("faulted")
              .setExecutedHeight(1);
      if (!word.equals("-")) {
        status
            .getFenceBuilder()
            .setCertifiedHeight(word.charAt(0) - '0')
            .setOrderedHeight(word.charAt(2) - '0');
      }
      statuses.put(host, HostStatus.newBuilder().addReplicas(status).build());
    }
    AbandonHeights action = planAbandonment(view.build(), statuses);
    assertThat(action.getFirstHeight()).isEqualTo(expectedFirstHeight);
    assertThat(action.getExpectedCertifiedHeight()).isEqualTo(1);
  }

  @Test
  void aCertifiedHeightIsKeptIfTheRemainingMembersAreFaultedBelowIt() {
    ReplicaStatus.Builder copy =
        ReplicaStatus.newBuilder().setFirstOriginalHeight(1).setPhase("faulted");
    copy.getFenceBuilder().setCertifiedHeight(2);

    assertThat(findFirstAbandonedHeight(copy)).isEqualTo(3);
  }

  /** The copy has signed height 1, and has taken replica id 9 since. */
  @ParameterizedTest
  @CsvSource({"0, 1, 2", "0, 3, 3", "0, 0, 4", "8, 1, 4"})
  void aSigningRecordCountsOnlyForItsReplicaIdsAndHeights(
      long signerId, long firstRecordedHeight, long expectedFirstHeight) {
    ReplicaStatus.Builder copy =
        ReplicaStatus.newBuilder().setReplicaId(9).setFence(SigningFence.getDefaultInstance());
    copy.getSigningRecordBuilder()
        .addReplicaIds(signerId)
        .setFirstHeight(firstRecordedHeight)
        .addHeightsBuilder()
        .addSignedDigests(Digests.encodeLong(1))
        .getEntryBuilder()
        .setHeight(1);

    assertThat(findFirstAbandonedHeight(copy)).isEqualTo(expectedFirstHeight);
  }

  private static long findFirstAbandonedHeight(ReplicaStatus.Builder onlyCopy) {
    View view =
        View.newBuilder().setReplicaCount(1).addMembers(Member.getDefaultInstance()).build();
    return planAbandonment(view, Map.of(0, HostStatus.newBuilder().addReplicas(onlyCopy).build()))
        .getFirstHeight();
  }

  private static AbandonHeights planAbandonment(View view, Map<Integer, HostStatus> statuses) {
    UncertifiedOrder order =
        new UncertifiedOrder(view, HEAD_HEIGHT, Map.of(1L, view, 2L, view, 3L, view));
    return ReceiptHeights.planAbandonment(order, statuses, /* trustsMembers= */ false);
  }
}
