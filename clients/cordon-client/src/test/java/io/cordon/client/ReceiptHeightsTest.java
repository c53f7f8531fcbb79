package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.EndorserResults;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.SigningFence;
import io.cordon.protocol.proto.SigningRecord;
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
    assertLastKeptHeight(Assumption.NONE, 7, results, expectedHeight);
  }

  /** The members without "b" include hostile signers that deny it. */
  @ParameterizedTest
  @CsvSource({
    "NONE, 10, ab ab a a a a a, 2",
    "NONE, 10, ab a a a a a a, 1",
    "NONE, 13, ab a a a a a a, 2",
    "NONE, 13, a a a a a a a, 1",
    "NONE, 16, a a a a a a a, 3",
    "UNCAPTURED, 40, a a a a a a a, 1",
    "UNCAPTURED, 40, ab a a a a a a, 2",
    "UNCAPTURED, 40, ? a a a a a a, 3"
  })
  void aHeightIsKeptIfFHostileMembersCanCompleteItsReceipt(
      Assumption assumption, int domainCount, String results, long expectedHeight) {
    assertLastKeptHeight(assumption, domainCount, results, expectedHeight);
  }

  /**
   * Five hostile members have signed height 2 with endorsers, and without the correct members. They
   * can still obtain a receipt for height 3.
   */
  @Test
  void aHeightIsKeptIfACapturedGroupDeniesItsReceipt() {
    EndorserResults endorsed =
        EndorserResults.newBuilder()
            .setFirstHeight(2)
            .addResultDigests(Digests.encodeLong('b'))
            .build();
    assertLastKeptHeight(Assumption.NONE, 40, "a a a a a a a", HEAD_HEIGHT, endorsed, endorsed);
    assertLastKeptHeight(Assumption.UNCAPTURED, 40, "a a a a a a a", 2, endorsed);
    assertLastKeptHeight(Assumption.TRUSTED_MEMBERS, 40, "a a a a a a a", 1, endorsed);
    assertLastKeptHeight(Assumption.UNCAPTURED, 13, "a a a a a a a", 1, endorsed);
    assertLastKeptHeight(
        Assumption.UNCAPTURED,
        40,
        "a a a a a a a",
        1,
        endorsed.toBuilder().setResultDigests(0, ByteString.EMPTY).build());
  }

  /** Height 2 has a receipt, but its correct endorsers have restarted and have only a record. */
  @Test
  void aRecoveryOfACapturedGroupKeepsAHeightWhoseEndorsersHaveRestarted() {
    assertLastKeptHeight(
        Assumption.UNCAPTURED,
        40,
        "a a a a a a a",
        2,
        EndorserResults.newBuilder().setLastExecutedHeight(2).build());
  }

  /** Host 0 is fenced at the plan's checkpoint, host 1 at another, and host 2 not at all. */
  @ParameterizedTest
  @CsvSource({"NONE, 7, 2, 1", "NONE, 13, 0, 1", "NONE, 40, 0, 0", "UNCAPTURED, 40, 0, 1"})
  void laterViewsMayHaveTooFewUnfencedMembersForAReceipt(
      Assumption assumption, int domainCount, int expectedUnfencedCount, int expectedFencedCount) {
    View.Builder view = View.newBuilder().setReplicaCount(7);
    view.addMembersBuilder();
    Map<Integer, HostStatus> statuses = new HashMap<>();
    for (int host = 0; host < 3; host++) {
      ReplicaStatus.Builder copy = ReplicaStatus.newBuilder().setReplicaId(host);
      if (host < 2) {
        copy.getFenceBuilder().setCertifiedHeight(host);
      }
      statuses.put(host, HostStatus.newBuilder().addReplicas(copy).build());
    }

    AbandonHeights action =
        ReceiptHeights.planAbandonment(
            createRoster(domainCount), createOrder(view.build()), statuses, assumption);

    assertThat(action.getMaxUnfencedCount()).isEqualTo(expectedUnfencedCount);
    assertThat(action.getFencedReplicasList())
        .hasSize(expectedFencedCount)
        .allMatch(replica -> replica.getHost() == 0);
  }

  private static void assertLastKeptHeight(
      Assumption assumption,
      int domainCount,
      String results,
      long expectedHeight,
      EndorserResults... endorsers) {
    View.Builder view = View.newBuilder().setReplicaCount(7);
    Map<Integer, HostStatus> statuses = new HashMap<>();
    for (String word : results.split(" ")) {
      int host = view.getMembersCount();
      view.addMembersBuilder().setHost(host);
      ReplicaStatus.Builder status =
          ReplicaStatus.newBuilder()
              .setSigningRecord(createSigningRecord(word))
              .setFence(SigningFence.getDefaultInstance())
              .setPhase("faulted")
              .setExecutedHeight(word.length());
      word.chars().forEach(result -> status.addResultDigests(Digests.encodeLong(result)));
      if (!word.equals("?")) {
        statuses.put(host, HostStatus.newBuilder().addReplicas(status).build());
      }
    }
    for (int index = 0; index < endorsers.length; index++) {
      statuses.put(
          view.getMembersCount() + index,
          HostStatus.newBuilder().setEndorserResults(endorsers[index]).build());
    }
    assertThat(
            ReceiptHeights.planAbandonment(
                        createRoster(domainCount), createOrder(view.build()), statuses, assumption)
                    .getFirstHeight()
                - 1)
        .as("last kept height")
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
              .setSigningRecord(createSigningRecord("a"))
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

  /** Hosts 0 to 3 ordered every height and are faulted after height 1. Others have joined since. */
  @ParameterizedTest
  @CsvSource({
    "4, 0, NONE, 4",
    "4, 2, NONE, 4",
    "4, 3, NONE, 2",
    "3, 2, NONE, 4",
    "3, 3, NONE, 2",
    "2, 0, NONE, 2",
    "4, 1, TRUSTED_MEMBERS, 4",
    "4, 2, TRUSTED_MEMBERS, 2"
  })
  void nothingIsAbandonedWhileNewMembersCanSignALaterHeight(
      int memberCount, int fencedCount, Assumption assumption, long expectedFirstHeight) {
    View.Builder former = View.newBuilder().setReplicaCount(4);
    View.Builder current = View.newBuilder().setReplicaCount(4).setNumber(1);
    Map<Integer, HostStatus> statuses = new HashMap<>();
    for (int host = 0; host < 4 + memberCount; host++) {
      (host < 4 ? former : current).addMembersBuilder().setHost(host);
      HostStatus.Builder status = HostStatus.newBuilder();
      status
          .addReplicasBuilder()
          .setSigningRecord(createSigningRecord("a"))
          .setPhase("faulted")
          .setExecutedHeight(1);
      if (host < 4 + fencedCount) {
        status.getReplicasBuilder(0).getFenceBuilder().setCertifiedHeight(1);
      }
      statuses.put(host, status.build());
    }
    UncertifiedOrder order =
        new UncertifiedOrder(
            current.build(), HEAD_HEIGHT, createOrder(former.build()).viewsByHeight());

    AbandonHeights action =
        ReceiptHeights.planAbandonment(createRoster(4), order, statuses, assumption);

    assertThat(action.getFirstHeight()).isEqualTo(expectedFirstHeight);
  }

  @Test
  void aCertifiedHeightIsKeptIfTheRemainingMembersAreFaultedBelowIt() {
    ReplicaStatus.Builder copy =
        ReplicaStatus.newBuilder().setSigningRecord(createSigningRecord("")).setPhase("faulted");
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

  /**
   * The only member has the results "abc". Each word is one of six endorsers' results from height
   * 1; "!" is an execution without a result, and "?" is no answer.
   */
  @ParameterizedTest
  @CsvSource({
    "aw ax ay az ? ?, 2",
    "a! a! a! a! ? ?, 2",
    "ax ay az ? ? ?, 4",
    "a a a a a a, 4",
    "ax ay abz abc abc abc, 4",
    "ax ay abz abw abc abc, 3",
    "axc axc axc axc axc axc, 4"
  })
  void aHeightThatTooFewEndorsersCanReproduceIsDiscardedOnlyOnTrust(
      String results, long expectedFirstHeight) {
    ReplicaStatus.Builder copy =
        ReplicaStatus.newBuilder()
            .setSigningRecord(createSigningRecord("abc"))
            .setFence(SigningFence.getDefaultInstance())
            .setExecutedHeight(HEAD_HEIGHT);
    "abc".chars().forEach(result -> copy.addResultDigests(Digests.encodeLong(result)));
    Map<Integer, HostStatus> statuses = new HashMap<>();
    statuses.put(0, HostStatus.newBuilder().addReplicas(copy).build());
    for (String word : results.replace(" ?", "").split(" ")) {
      EndorserResults.Builder endorser = EndorserResults.newBuilder().setFirstHeight(1);
      word.chars()
          .forEach(
              result ->
                  endorser.addResultDigests(
                      result == '!' ? ByteString.EMPTY : Digests.encodeLong(result)));
      statuses.put(statuses.size(), HostStatus.newBuilder().setEndorserResults(endorser).build());
    }
    View view =
        View.newBuilder().setReplicaCount(1).addMembers(Member.getDefaultInstance()).build();

    assertThat(
            ReceiptHeights.planAbandonment(
                    createRoster(4), createOrder(view), statuses, Assumption.UNCAPTURED)
                .getFirstHeight())
        .isEqualTo(HEAD_HEIGHT + 1);
    assertThat(
            ReceiptHeights.planAbandonment(
                    createRoster(7), createOrder(view), statuses, Assumption.TRUSTED_MEMBERS)
                .getFirstHeight())
        .isEqualTo(expectedFirstHeight);
  }

  /** Each character of {@code results} is a signed result, from height 1. */
  private static SigningRecord createSigningRecord(String results) {
    SigningRecord.Builder record = SigningRecord.newBuilder().addReplicaIds(0).setFirstHeight(1);
    for (int index = 0; index < results.length(); index++) {
      record
          .addHeightsBuilder()
          .addSignedDigests(Digests.encodeLong(results.charAt(index)))
          .getEntryBuilder()
          .setHeight(index + 1);
    }
    return record.build();
  }

  private static long findFirstAbandonedHeight(ReplicaStatus.Builder onlyCopy) {
    View view =
        View.newBuilder().setReplicaCount(1).addMembers(Member.getDefaultInstance()).build();
    return ReceiptHeights.planAbandonment(
            createRoster(4),
            createOrder(view),
            Map.of(0, HostStatus.newBuilder().addReplicas(onlyCopy).build()),
            Assumption.UNCAPTURED)
        .getFirstHeight();
  }

  private static AbandonHeights planAbandonment(View view, Map<Integer, HostStatus> statuses) {
    return ReceiptHeights.planAbandonment(
        createRoster(4), createOrder(view), statuses, Assumption.NONE);
  }

  private static Roster createRoster(int domainCount) {
    return TestCluster.newBuilder().setDomains(domainCount, 1).build().getRoster();
  }

  private static UncertifiedOrder createOrder(View view) {
    return new UncertifiedOrder(view, HEAD_HEIGHT, Map.of(1L, view, 2L, view, 3L, view));
  }
}
