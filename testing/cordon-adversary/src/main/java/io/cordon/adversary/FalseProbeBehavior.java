package io.cordon.adversary;

import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Batches;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.probe.Reservations;
import io.cordon.replica.probe.SignatureSchedule;
import io.cordon.replica.proto.Gap;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.Reservation;
import io.cordon.replica.proto.SignedGap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Asks every correct witness to probe every correct member for all that a probe can demand: the
 * oldest and the newest headers, reports, votes for batches that only witnesses get, and the newest
 * batches. Some reservations overlap and some batches are forged, so that the accused need their
 * exemptions.
 */
final class FalseProbeBehavior implements Behavior {
  /** Twice the rate at which a witness's budget admits the requests of a domain. */
  private static final long INTERVAL_MS = 500;

  private static final int HEADERS_PER_REQUEST = 64;
  private static final int HEIGHTS_PER_GAP = 32;

  private final AttackContext attack;
  private final HostileProposer proposer;
  private final SignatureSchedule signatureSchedule = new SignatureSchedule();

  /** By shard, the batch that the own member voted for in the previous interval. */
  private final Map<Integer, Batch> talliedBatches = new HashMap<>();

  FalseProbeBehavior(AttackContext attack) {
    this.attack = attack;
    proposer = new HostileProposer(attack);
  }

  /** Returns the oldest and the newest heights whose headers members must keep. */
  static List<Long> listDemandableHeights(AttackContext attack, int shard) {
    long firstHeight = attack.getView().getGroup(shard).getCheckpoints(0).getHeight();
    long headHeight = attack.getView().getHead(shard).getHeight();
    return LongStream.range(0, Math.min(HEADERS_PER_REQUEST / 2, headHeight - firstHeight + 1))
        .flatMap(offset -> LongStream.of(firstHeight + offset, headHeight - offset))
        .distinct()
        .boxed()
        .toList();
  }

  /** Names the newest heights of the signer's shard. */
  static SignedGap signGap(AttackContext attack, Member signer) {
    long headHeight =
        attack.getView().getHead(ReplicaIds.getShard(signer.getReplicaId())).getHeight();
    List<Long> heights =
        LongStream.rangeClosed(Math.max(1, headHeight - HEIGHTS_PER_GAP + 1), headHeight)
            .boxed()
            .toList();
    Gap gap = Gap.newBuilder().setReplicaId(signer.getReplicaId()).addAllHeights(heights).build();
    return SignedGap.newBuilder()
        .setGap(gap)
        .setSignature(attack.signStatement(signer, Purpose.PROBE_GAP, gap))
        .build();
  }

  @Override
  public void start() {
    attack.repeatAction(INTERVAL_MS, () -> attack.listOwnHolders().forEach(this::askWitnesses));
  }

  private void askWitnesses(Member self) {
    int shard = ReplicaIds.getShard(self.getReplicaId());

    ProbeRequest.Builder request =
        ProbeRequest.newBuilder().setShard(shard).setGap(signGap(attack, self));
    List<Long> heights = listDemandableHeights(attack, shard);
    for (Member victim : attack.listCorrectMembers(shard)) {
      request.addUnreportedReplicaIds(victim.getReplicaId());
      request.addMissingHeadersBuilder().setReplicaId(victim.getReplicaId()).addAllHeights(heights);
    }
    if (talliedBatches.remove(shard) instanceof Batch batch) {
      request.addBatches(reserveBatch(self, batch, attack.getView().getCommitIndex()));
    }
    voteForNewBatch(self);
    boolean overlapping = request.getBatchesCount() > 0 && attack.getRandom().nextInt(4) == 0;
    List<Integer> witnesses = attack.listCorrectWitnesses(shard);
    for (int i = 0; i < witnesses.size(); i++) {
      if (overlapping && i == 1) {
        request.setBatches(
            0,
            reserveBatch(
                self, request.getBatches(0).getBatch(), attack.getView().getCommitIndex() - 1));
      }
      attack.sendMessage(
          witnesses.get(i),
          Channel.PROBE,
          ProbeMessage.newBuilder().addRequests(request).build().toByteString());
    }
    attack.countAction("probe_requests", witnesses.size());
  }

  private ProbedBatch reserveBatch(Member self, Batch batch, long firstRound) {
    Reservation reservation =
        signatureSchedule.allocateIndexes(
            Reservations.createReservation(batch, MessageDigests.hashBatch(batch), firstRound));
    ProbedBatch.Builder probed = ProbedBatch.newBuilder().setBatch(batch);
    probed
        .getReservationBuilder()
        .setReservation(reservation)
        .setSignature(attack.signStatement(self, Purpose.PROBE_RESERVATION, reservation));
    return probed.build();
  }

  /** A witness demands votes only for a batch that has a tally in the log. */
  private void voteForNewBatch(Member self) {
    if (!(proposer.createBatch(self, /* maxBytes= */ 0) instanceof Batch authentic)) {
      return;
    }
    Batch.Builder builder = authentic.toBuilder();
    if (attack.getRandom().nextInt(4) == 0) {
      builder.getRequestsBuilder(0).setSignature(attack.drawBytes(SignatureScheme.SIGNATURE_BYTES));
    }
    Batch batch = builder.build();
    talliedBatches.put(batch.getShard(), batch);
    Vote.Builder vote = Batches.createVote(batch, MessageDigests.hashBatch(batch));
    attack.submitPayload(
        Payload.newBuilder().addVotes(vote.setReplicaId(self.getReplicaId()).setByProposer(true)));
  }
}
