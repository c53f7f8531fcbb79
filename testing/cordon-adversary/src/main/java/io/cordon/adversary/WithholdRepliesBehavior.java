package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.LruCache;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbedBatch;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Gives correct proposers no votes and no headers, and clients no receipts. As a witness it relays
 * nothing. Its {@link Tactic} decides what the witnesses that probe it get.
 */
final class WithholdRepliesBehavior implements Behavior {
  /** Every tactic answers as late as {@link ProbeTolerance} allows. */
  enum Tactic {
    /** Answers every witness. */
    DELAY,
    /** Answers every witness, except for each third shard, where it answers none. */
    DELAY_OR_IGNORE,
    /** Answers only as many witnesses as keep the complaints below a majority. */
    SELECT_WITNESSES,
    /** Answers every witness, and none while their lateness buckets have room. */
    DELAY_IN_BURSTS,
    /** As {@link #DELAY_IN_BURSTS}, and claims to lack batches, which extends the allowance. */
    FEIGN_GAP,
    /** Answers every witness as late as a member may that works off a backlog. */
    FEIGN_BACKLOG
  }

  private static final long POLL_INTERVAL_MS = 25;
  private static final int MAX_DEMANDED_BATCHES = 4096;

  private record HeldMessage(BooleanSupplier isDue, Runnable send) {}

  private final AttackContext attack;
  private final Tactic tactic;
  private final ProbeTolerance tolerance;
  private final LruCache<ByteString, Long> demandRoundsByDigest =
      new LruCache<>(MAX_DEMANDED_BATCHES);
  private final Queue<HeldMessage> heldMessages = new ArrayDeque<>();

  WithholdRepliesBehavior(AttackContext attack, Tactic tactic) {
    this.attack = attack;
    this.tactic = tactic;
    tolerance = new ProbeTolerance(attack);
  }

  @Override
  public void start() {
    attack.host().environment().scheduleRepeating(POLL_INTERVAL_MS, this::sendDueMessages);
    if (tactic == Tactic.FEIGN_GAP) {
      attack.repeatAction(
          tolerance.getGapExtensionMs() / 2, () -> attack.listOwnHolders().forEach(this::feignGap));
    }
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.PROBE) {
      next.acceptMessage(host, channel, message);
      return;
    }
    ProbeMessage original = Frames.parseProbeMessage(message);
    ProbeMessage.Builder remainder = original.toBuilder().clearRequests().clearDemands();
    for (Demand demand : original.getDemandsList()) {
      if (isAnswered(host, demand.getShard())) {
        remainder.addDemands(demand);
        demand.getBatchesList().forEach(this::recordDemand);
      } else {
        attack.countAction("demands_ignored", 1);
      }
    }
    next.acceptMessage(host, channel, remainder.build().toByteString());
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.REPLICA && attack.isCorrectHost(host)) {
      ReplicaMessage original = Frames.parseReplicaMessage(message);
      attack.countAction("headers_withheld", original.getHeadersCount());
      next.acceptMessage(host, channel, original.toBuilder().clearHeaders().build().toByteString());
    } else if (channel == Channel.SUBMISSION) {
      submitWithoutVotes(
          Frames.parsePayload(message),
          payload -> next.acceptMessage(host, channel, payload.build().toByteString()));
    } else if (channel == Channel.PROBE && attack.isCorrectHost(host)) {
      long dueMs = attack.getNowMs() + computeDelayMs(Frames.parseProbeMessage(message));
      holdMessage(
          () -> attack.getNowMs() >= dueMs, () -> next.acceptMessage(host, channel, message));
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    if (Messages.parseTrusted(ManagerMessage.parser(), message).hasReceipt()) {
      attack.countAction("receipts_withheld", 1);
    } else {
      next.accept(message);
    }
  }

  private void submitWithoutVotes(Payload original, Consumer<Payload.Builder> sender) {
    Payload.Builder remainder = original.toBuilder().clearVotes();
    for (Vote vote : original.getVotesList()) {
      if (tactic == Tactic.FEIGN_GAP && isOmitted(vote)) {
        attack.countAction("votes_withheld", 1);
      } else if (demandRoundsByDigest.get(vote.getBatchDigest()) instanceof Long round) {
        long dueMs = attack.getNowMs() + getBacklogDelayMs();
        holdMessage(
            () ->
                attack.getView().getCommitIndex() >= round + ProbeTolerance.VOTE_DELAY_ROUNDS
                    && attack.getNowMs() >= dueMs,
            () -> sender.accept(Payload.newBuilder().addVotes(vote)));
      } else if (attack.observations().findBatch(vote.getBatchDigest()) == null) {
        remainder.addVotes(vote);
      } else {
        attack.countAction("votes_withheld", 1);
      }
    }
    sender.accept(remainder);
  }

  /** A gap needs heights without a vote, so the colluders take turns, by digest, to omit one. */
  private boolean isOmitted(Vote vote) {
    List<Member> hostile = attack.listHostileMembers(ReplicaIds.getShard(vote.getReplicaId()));
    return hostile.size() > 1
        && hostile
                .get(Math.floorMod(vote.getBatchDigest().byteAt(0), hostile.size()))
                .getReplicaId()
            == vote.getReplicaId();
  }

  private void feignGap(Member self) {
    int shard = ReplicaIds.getShard(self.getReplicaId());
    ProbeMessage.Builder message = ProbeMessage.newBuilder();
    message.addRequestsBuilder().setShard(shard).setGap(FalseProbeBehavior.signGap(attack, self));
    for (int witness : attack.listCorrectWitnesses(shard)) {
      attack.sendMessage(witness, Channel.PROBE, message.build().toByteString());
      attack.countAction("gaps_feigned", 1);
    }
  }

  /** A gap does not extend the allowance for a batch. */
  private long computeDelayMs(ProbeMessage message) {
    boolean extended =
        tactic == Tactic.FEIGN_GAP
            && message.getAnswersList().stream().allMatch(answer -> answer.getBatchesCount() == 0);
    return tolerance.getAnswerDelayMs()
        + getBacklogDelayMs()
        + (extended ? tolerance.getGapExtensionMs() : 0);
  }

  private long getBacklogDelayMs() {
    return tactic == Tactic.FEIGN_BACKLOG ? tolerance.getBacklogDelayMs() : 0;
  }

  private boolean isAnswered(int host, int shard) {
    if (tactic == Tactic.SELECT_WITNESSES) {
      return tolerance.isSelectedWitness(host, shard);
    }
    return attack.isCorrectHost(host) && (tactic != Tactic.DELAY_OR_IGNORE || shard % 3 != 1);
  }

  private void recordDemand(ProbedBatch batch) {
    ByteString digest = batch.getReservation().getReservation().getBatchDigest();
    if (demandRoundsByDigest.get(digest) == null) {
      demandRoundsByDigest.put(digest, attack.getView().getCommitIndex());
    }
  }

  private void holdMessage(BooleanSupplier isDue, Runnable send) {
    attack.countAction("answers_delayed", 1);
    heldMessages.add(new HeldMessage(isDue, send));
  }

  private void sendDueMessages() {
    if ((tactic == Tactic.DELAY_IN_BURSTS || tactic == Tactic.FEIGN_GAP)
        && tolerance.isBurstActive()) {
      return;
    }
    for (int count = heldMessages.size(); count > 0; count--) {
      HeldMessage held = heldMessages.remove();
      if (held.isDue().getAsBoolean()) {
        held.send().run();
      } else {
        heldMessages.add(held);
      }
    }
  }
}
