package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubmissionBufferTest {
  private static final int INTERVAL_MS = 10;
  private static final int FORMER_MEMBER_ID = Limits.MAX_OBJECTS + 99;

  private final SimulatedCluster cluster =
      new SimulatedCluster(TestCluster.newBuilder().build(), 1);
  private final List<Payload> sent = new ArrayList<>();
  private long logTimeMs;
  private final SubmissionBuffer buffer =
      new SubmissionBuffer(
          cluster.getHost(0).startProcess().environment(),
          INTERVAL_MS,
          () -> this.logTimeMs,
          replicaId -> replicaId != FORMER_MEMBER_ID,
          encoding -> sent.add(Messages.parseTrusted(Payload.parser(), encoding)));

  @Test
  void firstVoteLeavesAtOnceAndLaterOnesShareAMessage() {
    List.of(1, 2, 3).forEach(replicaId -> buffer.addPayload(createVotes(replicaId)));
    cluster.runForMs(INTERVAL_MS - 1);
    assertThat(sent).containsExactly(createVotes(1));
    cluster.runForMs(INTERVAL_MS);
    assertThat(sent).containsExactly(createVotes(1), createVotes(2, 3));
  }

  @Test
  void votesLeaveOnceARoundJustBeforeTheForecastBlock() {
    buffer.addPayload(createVotes(1));
    buffer.setBlockTimes(30, 40);
    buffer.addPayload(createVotes(2));
    cluster.runForMs(30 - SubmissionBuffer.computeMarginMs(40) - 1);
    buffer.addPayload(createVotes(3));
    assertThat(sent).hasSize(1);
    cluster.runForMs(2);
    assertThat(sent).containsExactly(createVotes(1), createVotes(2, 3));

    buffer.addPayload(createVotes(4));
    cluster.runForMs(38);
    assertThat(sent).hasSize(2);
    cluster.runForMs(2);
    assertThat(sent).hasSize(3);
  }

  @Test
  void laterForecastsCannotPostponeAVote() {
    buffer.addPayload(createVotes(1));
    buffer.setBlockTimes(20, 40);
    buffer.addPayload(createVotes(2));
    buffer.setBlockTimes(40, 40);
    cluster.runForMs(20);
    assertThat(sent).hasSize(2);
  }

  @Test
  void otherItemLeavesAtOnceWithTheBufferedVotes() {
    buffer.addPayload(createVotes(1));
    buffer.addPayload(createVotes(2));
    buffer.addPayload(Payload.newBuilder().addResignedReplicaIds(7).build());
    cluster.runForMs(0);
    assertThat(sent)
        .containsExactly(
            createVotes(1), createVotes(2).toBuilder().addResignedReplicaIds(7).build());
  }

  @Test
  void voteThatExpiresInTheBufferIsDropped() {
    buffer.addPayload(createVotes(1));
    Payload current = Payload.newBuilder().addVotes(Vote.newBuilder().setExpiryMs(1)).build();
    buffer.addPayload(createVotes(2));
    buffer.addPayload(current);
    logTimeMs = 1;
    cluster.runForMs(2 * INTERVAL_MS);
    assertThat(sent).containsExactly(createVotes(1), current);
  }

  @Test
  void bufferedVoteOfAFormerMemberIsDropped() {
    buffer.addPayload(createVotes(1));
    buffer.addPayload(createVotes(FORMER_MEMBER_ID, 2));

    cluster.runForMs(2 * INTERVAL_MS);

    assertThat(sent).containsExactly(createVotes(1), createVotes(2));
  }

  @Test
  void fullBufferLeavesAtOnce() {
    buffer.addPayload(createVotes(1));
    ByteString padding = ByteString.copyFrom(new byte[SubmissionBuffer.MAX_BUFFERED_BYTES]);
    buffer.addPayload(
        Payload.newBuilder().addVotes(Vote.newBuilder().setBatchDigest(padding)).build());
    assertThat(sent).hasSize(2);
  }

  private static Payload createVotes(int... replicaIds) {
    Payload.Builder payload = Payload.newBuilder();
    for (int replicaId : replicaIds) {
      payload.addVotes(Vote.newBuilder().setReplicaId(replicaId));
    }
    return payload.build();
  }
}
