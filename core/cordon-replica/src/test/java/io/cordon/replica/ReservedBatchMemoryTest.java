package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Quota;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.BatchBudget;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.probe.Reservations;
import io.cordon.replica.probe.SignatureSchedule;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** While the log is stalled, host 0 demands votes of host 1 for batches of the next 256 rounds. */
class ReservedBatchMemoryTest {
  private static final int DOMAIN_COUNT = 10;
  private static final int SHARD_COUNT = 24;
  private static final int MEMBER = 1;
  private static final int BATCH_COUNT = 60;
  private static final int ROUNDS_PER_BATCH = 4;
  private static final long STALL_MS = 10_000;

  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(4).setObjects(SHARD_COUNT, 4),
          _ -> InitialStateSource.NONE,
          1);
  private final SignatureSchedule schedule = new SignatureSchedule();

  /** The member gets no batch twice, so it has kept each one for which it votes after the stall. */
  @Test
  @ExpectedFailure(
      reason = "A member keeps each reserved batch until its round, with a limit only per shard",
      messagePattern = "KiB of one domain's batches")
  void theReservedBatchesOfOneDomainAreBoundedOverAllShards() {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
    harness.cluster.runForMs(100);
    harness.log.halted = true;
    long resumeMs = harness.cluster.getScheduler().getWallTimeMs() + STALL_MS;
    for (int index = 1; index <= BATCH_COUNT; index++) {
      long firstRound = index * ROUNDS_PER_BATCH;
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        demandVote(shard, firstRound, resumeMs + firstRound * harness.log.roundIntervalMs + 1_000);
        harness.cluster.runForMs(1);
      }
    }
    harness.cluster.runForMs(STALL_MS - BATCH_COUNT * SHARD_COUNT);
    assertThat(harness.countVotes(MEMBER)).isZero();
    harness.log.halted = false;
    harness.cluster.runForMs((BATCH_COUNT + 1) * ROUNDS_PER_BATCH * harness.log.roundIntervalMs);

    assertThat(
            harness.listPayloads(MEMBER).stream()
                .flatMap(payload -> payload.getVotesList().stream())
                .distinct()
                .mapToLong(Vote::getBatchKib)
                .sum())
        .as("KiB of one domain's batches that the member kept")
        .isLessThanOrEqualTo(Quota.scaleLimit(BatchBudget.MAX_RESERVED_TOKENS, DOMAIN_COUNT));
  }

  private void demandVote(int shard, long firstRound, long expiryMs) {
    Batch batch =
        Batch.newBuilder()
            .setShard(shard)
            .setProposerReplicaId(harness.log.groups.get(shard).findMember(0).getReplicaId())
            .setExpiryMs(expiryMs)
            .addAllRequests(
                Collections.nCopies(4, harness.createRequest(0, shard, "x".repeat(15_000))))
            .build();
    Reservation reservation =
        schedule.allocateIndexes(
            Reservations.createReservation(batch, MessageDigests.hashBatch(batch), firstRound));
    ByteString digest = Digests.computeDigest(Purpose.PROBE_RESERVATION, reservation);
    ProbedBatch.Builder probed = ProbedBatch.newBuilder().setBatch(batch);
    probed
        .getReservationBuilder()
        .setReservation(reservation)
        .setSignature(
            harness.testCluster.createHostSigner(0).signDigest(Purpose.PROBE_RESERVATION, digest));
    Demand.Builder demand = Demand.newBuilder().setShard(shard).addBatches(probed);
    harness.sendMessage(
        0, MEMBER, Channel.PROBE, ProbeMessage.newBuilder().addDemands(demand).build());
  }
}
