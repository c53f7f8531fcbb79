package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Batches;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.probe.Reservations;
import io.cordon.replica.probe.SignatureSchedule;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Host 0 has witness 9 demand votes for a batch of each shard, in the same round. */
class DemandedSignaturesTest {
  private static final int SHARD_COUNT = 3;
  private static final int REQUEST_COUNT = 64;

  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(7).setObjects(SHARD_COUNT, 7),
          _ -> InitialStateSource.NONE,
          1);
  private final List<Answer> answers = new ArrayList<>();

  @BeforeEach
  void recordAnswers() {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (sender, _, channel, frame) -> {
              if (channel == Channel.PROBE && sender == 1) {
                answers.addAll(
                    Messages.parseTrusted(ProbeMessage.parser(), frame).getAnswersList());
              }
              return true;
            });
  }

  @Test
  void theShardsOfAHostShareItsSignatureIndexes() {
    demandVotes(UnaryOperator.identity());

    assertThat(harness.countVotes(1)).isOne();
    assertThat(answers)
        .hasSize(SHARD_COUNT - 1)
        .allMatch(answer -> answer.getVoteExemptions(0).hasOverlapping());
    assertThat(harness.getMetric(9, "witness_late_polls")).isZero();
  }

  @Test
  void allocatedIndexesGetEveryVote() {
    demandVotes(new SignatureSchedule()::allocateIndexes);

    assertThat(harness.countVotes(1)).isEqualTo(SHARD_COUNT);
    assertThat(answers).isEmpty();
  }

  @Test
  void equalIndexesOfTwoHostsDoNotConflict() {
    sendRequests(0, new SignatureSchedule()::allocateIndexes);
    sendRequests(2, new SignatureSchedule()::allocateIndexes);
    harness.cluster.runForMs(2_000);

    assertThat(harness.countVotes(1)).isEqualTo(2 * SHARD_COUNT);
    assertThat(answers).isEmpty();
  }

  @Test
  void indexesOfAFutureRoundGetNoVote() {
    demandVotes(reservation -> reservation.toBuilder().setFirstSignatureIndex(1_000_000).build());

    assertThat(harness.countVotes(1)).isZero();
    assertThat(harness.getMetric(9, "witness_late_polls")).isZero();
  }

  @Test
  void reservationsBeyondTheBurstArePostponedInTurn() {
    SignatureSchedule schedule = new SignatureSchedule();
    Reservation reservation =
        Reservation.newBuilder().setFirstRound(100).setSignatureCount(448).build();
    List<Long> firstRounds = new ArrayList<>();

    for (int index = 0; index < 7; index++) {
      firstRounds.add(schedule.allocateIndexes(reservation).getFirstRound());
    }

    assertThat(firstRounds).containsExactly(100L, 100L, 100L, 100L, 100L, 103L, 110L);
  }

  private void demandVotes(UnaryOperator<Reservation> allocator) {
    sendRequests(0, allocator);
    harness.cluster.runForMs(2_000);
  }

  private void sendRequests(int host, UnaryOperator<Reservation> allocator) {
    ProbeMessage.Builder message = ProbeMessage.newBuilder();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Batch batch = createBatch(host, shard);
      ByteString digest = MessageDigests.hashBatch(batch);
      harness
          .log
          .groups
          .get(shard)
          .applyVote(
              Batches.createVote(batch, digest).setReplicaId(batch.getProposerReplicaId()).build());
      Reservation reservation =
          allocator.apply(Reservations.createReservation(batch, digest, /* firstRound= */ 5));
      ProbedBatch.Builder probed = ProbedBatch.newBuilder().setBatch(batch);
      probed
          .getReservationBuilder()
          .setReservation(reservation)
          .setSignature(
              harness
                  .testCluster
                  .createHostSigner(host)
                  .signDigest(
                      Purpose.PROBE_RESERVATION,
                      Digests.computeDigest(Purpose.PROBE_RESERVATION, reservation)));
      message.addRequests(ProbeRequest.newBuilder().setShard(shard).addBatches(probed));
    }
    harness.cluster.runForMs(300);
    harness.sendMessage(host, 9, Channel.PROBE, message.build());
  }

  private Batch createBatch(int host, int shard) {
    Batch.Builder batch =
        Batch.newBuilder()
            .setShard(shard)
            .setProposerReplicaId(harness.log.groups.get(shard).findMember(host).getReplicaId())
            .setExpiryMs(harness.cluster.getScheduler().getWallTimeMs() + 5_000);
    for (int index = 0; index < REQUEST_COUNT; index++) {
      batch.addRequests(harness.createRequest(0, shard, ""));
    }
    return batch.build();
  }
}
