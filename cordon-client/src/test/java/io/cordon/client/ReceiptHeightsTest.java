package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import java.util.HashMap;
import java.util.Map;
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
              .setPhase("faulted")
              .setExecutedHeight(word.length());
      word.chars().forEach(result -> status.addResultDigests(Digests.encodeLong(result)));
      if (!word.equals("?")) {
        statuses.put(host, HostStatus.newBuilder().addReplicas(status).build());
      }
    }
    assertThat(
            ReceiptHeights.findLastPossibleHeight(
                view.build(), statuses, HEAD_HEIGHT, /* trustsMembers= */ false))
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
    AbandonHeights action =
        ReceiptHeights.planAbandonment(
            view.build(), statuses, HEAD_HEIGHT, /* trustsMembers= */ false);
    assertThat(action.getFirstHeight()).isEqualTo(expectedFirstHeight);
    assertThat(action.getExpectedCertifiedHeight()).isEqualTo(1);
  }
}
