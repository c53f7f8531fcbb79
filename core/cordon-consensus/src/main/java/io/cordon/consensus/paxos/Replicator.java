package io.cordon.consensus.paxos;

import static io.cordon.protocol.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.proto.Acknowledgement;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.Proposal;
import io.cordon.consensus.proto.Replicate;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The validator's side of replication for one ballot. It streams accepted blocks to the followers
 * and has one proposal outstanding, which is <em>chosen</em> once a majority of recovered standbys
 * has stored it. The local standby is counted like any other.
 */
public final class Replicator {
  static final int HEARTBEAT_INTERVAL_MS = 50;

  private static final int MAX_BUFFERED_BYTES = 2 << 20;

  private static final class Follower {
    Acknowledgement latest = Acknowledgement.getDefaultInstance();
    int silentTickCount;

    /** The first message after this incarnation asked for admission, or 0. */
    long admissionSequence;

    boolean admitted;
  }

  private final HostContext context;
  private final Peers peers;
  private final Acceptor acceptor;
  private final long ballot;
  private final Map<Integer, Follower> followers = new TreeMap<>();
  private final int majority;

  /** In a cold start, the incarnations that promised; the first proposal admits them. */
  private final List<Long> foundingIncarnations;

  private final List<ByteString> bufferedBlocks = new ArrayList<>();
  private int bufferedBytes;
  private Proposal proposal = Proposal.getDefaultInstance();
  private boolean chosen = true;
  private long sequence;
  private long sendTimeMs;

  public Replicator(
      HostContext context,
      Peers peers,
      Acceptor acceptor,
      List<Integer> standbys,
      Election.Result election) {
    this.context = context;
    this.peers = peers;
    this.acceptor = acceptor;
    this.ballot = election.ballot();
    this.majority = Quorums.getMajority(standbys.size());
    this.foundingIncarnations = election.warm() ? List.of() : election.incarnations();
    standbys.forEach(host -> followers.put(host, new Follower()));
  }

  /** Replicates {@code content}, whose ancestors {@code holder} has, as the next proposal. */
  public void startProposal(Proposal.Builder content, int holder) {
    checkInvariant(chosen, "proposal %d is still outstanding", proposal.getNumber());
    proposal = content.setBallot(ballot).setNumber(proposal.getNumber() + 1).build();
    chosen = false;
    acceptor.offerProposal(proposal, holder == context.host() ? -1 : holder);
    sendReplicate(List.of());
  }

  /**
   * Returns the outstanding proposal, once, when it is chosen and the local log has its ancestors.
   * The followers alone can choose a proposal that a lagging successor took over; its log would
   * then drop the blocks, and would not show which rounds the domain has signed.
   */
  public @Nullable Proposal pollChosen() {
    if (chosen
        || acceptor.hasPendingOffer()
        || countFollowers(this::hasStoredProposal) < majority) {
      return null;
    }
    chosen = true;
    return proposal;
  }

  public void addBlock(Block block) {
    if (followers.size() > 1) {
      bufferedBlocks.add(block.getReceivedEncoding());
      bufferedBytes += block.getReceivedEncoding().size();
      if (bufferedBytes >= MAX_BUFFERED_BYTES) {
        sendReplicate(List.of());
      }
    }
  }

  public void onAcknowledgement(int host, Acknowledgement acknowledgement) {
    Follower follower = followers.get(host);
    if (follower == null || acknowledgement.getBallot() != ballot) {
      return;
    }
    if (acknowledgement.getIncarnation() != follower.latest.getIncarnation()) {
      follower.admissionSequence = 0;
      follower.admitted = foundingIncarnations.contains(acknowledgement.getIncarnation());
    }
    follower.latest = acknowledgement;
    follower.silentTickCount = 0;
    if (acknowledgement.getAdmissible() && follower.admissionSequence == 0) {
      follower.admissionSequence = sequence + 1;
    }
  }

  /** Counts the local standby's durable state. */
  public void acknowledgeLocally() {
    onAcknowledgement(context.host(), acceptor.createAcknowledgement(sequence));
  }

  public void onTick() {
    followers.values().forEach(follower -> follower.silentTickCount++);
    acknowledgeLocally();
    if (context.environment().getMonotonicTimeMs() - sendTimeMs >= HEARTBEAT_INTERVAL_MS) {
      sendReplicate(List.of());
    }
  }

  /**
   * Sends the buffered blocks, then {@code epochChanges}, and the proposal to those who lack it.
   */
  public void sendReplicate(List<EpochChange> epochChanges) {
    Replicate.Builder message =
        Replicate.newBuilder()
            .setStandbyEpoch(acceptor.getStandbyEpoch())
            .setBallot(ballot)
            .setSequence(++sequence)
            .addAllBlocks(bufferedBlocks)
            .addAllEpochChanges(epochChanges)
            .setProposalNumber(proposal.getNumber())
            .addAllAdmittedIncarnations(listAdmissions());
    bufferedBlocks.clear();
    bufferedBytes = 0;
    sendTimeMs = context.environment().getMonotonicTimeMs();
    if (message.getAdmittedIncarnationsList().contains(acceptor.getIncarnation())) {
      acceptor.admitAtProposal(proposal.getNumber());
    }
    sendToFollowers(message, true);
    sendToFollowers(message.setProposal(proposal), false);
    acknowledgeLocally();
  }

  private void sendToFollowers(Replicate.Builder message, boolean withProposalStored) {
    ByteString encoded = null;
    for (Map.Entry<Integer, Follower> entry : followers.entrySet()) {
      boolean stored = entry.getValue().latest.getProposalNumber() == proposal.getNumber();
      if (entry.getKey() != context.host() && stored == withProposalStored) {
        if (encoded == null) {
          encoded = peers.encodeMessage(ConsensusMessage.newBuilder().setReplicate(message));
        }
        peers.sendEncoded(entry.getKey(), Channel.FAILOVER, encoded);
      }
    }
  }

  /**
   * A restarted standby is admitted once a recovered majority has acknowledged a message that was
   * sent after its restart. No higher ballot had won by then, so this ballot's latest proposal
   * covers whatever the standby has forgotten.
   */
  private List<Long> listAdmissions() {
    if (proposal.getNumber() == 0) {
      return List.of();
    }
    List<Long> incarnations = new ArrayList<>(foundingIncarnations);
    for (Follower follower : followers.values()) {
      long first = follower.admissionSequence;
      if (!follower.latest.getRecovered() && first > 0) {
        follower.admitted |=
            countFollowers(
                    other -> other.latest.getRecovered() && other.latest.getSequence() >= first)
                >= majority;
        if (follower.admitted) {
          incarnations.add(follower.latest.getIncarnation());
        }
      }
    }
    return incarnations;
  }

  /** Returns whether a majority that can choose proposals answered within {@code tickCount}. */
  public boolean hasMajority(int tickCount) {
    return countFollowers(
            follower ->
                follower.silentTickCount <= tickCount
                    && (follower.latest.getRecovered()
                        || follower.admitted
                        || follower.latest.getBallot() == 0))
        >= majority;
  }

  /** Returns whether the other standbys alone have chosen the latest proposal. */
  public boolean canFollowersTakeOver() {
    Follower local = requireNonNull(followers.get(context.host()));
    return countFollowers(this::hasStoredProposal) - (hasStoredProposal(local) ? 1 : 0) >= majority;
  }

  /**
   * Returns whether the other standbys that answered within {@code tickCount} are a majority that
   * can elect a successor. During a cold start they need not have recovered.
   */
  public boolean hasFollowerMajority(int tickCount) {
    Follower local = requireNonNull(followers.get(context.host()));
    Predicate<Follower> eligible = follower -> canElect(follower, tickCount);
    return countFollowers(eligible) - (eligible.test(local) ? 1 : 0) >= majority;
  }

  /**
   * Returns a follower that reaches Q domains and that a majority can elect, or null. That majority
   * includes the local standby, which needs no other domain to promise and acknowledge.
   */
  public @Nullable Integer findConnectedSuccessor(int tickCount) {
    if (countFollowers(follower -> canElect(follower, tickCount)) < majority) {
      return null;
    }
    return followers.entrySet().stream()
        .filter(
            entry ->
                canElect(entry.getValue(), tickCount) && entry.getValue().latest.getReachesQuorum())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  private boolean canElect(Follower follower, int tickCount) {
    return follower.silentTickCount <= tickCount
        && follower.latest.getBallot() == ballot
        && (follower.latest.getRecovered() || proposal.getNumber() == 0);
  }

  /**
   * Returns the mean wait of each other recovered standby that has answered within {@code
   * tickCount}, by host.
   */
  public Map<Integer, Integer> listFollowerWaitsUs(int tickCount) {
    Map<Integer, Integer> waitsUs = new TreeMap<>();
    followers.forEach(
        (host, follower) -> {
          if (host != context.host()
              && follower.silentTickCount <= tickCount
              && follower.latest.getRecovered()
              && follower.latest.getMeanWaitUs() > 0) {
            waitsUs.put(host, follower.latest.getMeanWaitUs());
          }
        });
    return waitsUs;
  }

  /** Returns whether a follower has recently reported that {@link Peers#reachesQuorum} holds. */
  public boolean hasFollowerReachingQuorum() {
    return followers.values().stream()
        .anyMatch(
            follower ->
                follower.latest.getReachesQuorum()
                    && follower.silentTickCount < Peers.SILENCE_MS / Peers.TICK_MS);
  }

  /** Returns whether a majority stores commit {@code commitIndex}, which ends an epoch. */
  public boolean isFinalCommitStored(long commitIndex) {
    return countFollowers(follower -> follower.latest.getFinalCommitIndex() == commitIndex)
        >= majority;
  }

  public boolean isProposalOutstanding() {
    return !chosen;
  }

  /** Returns the latest proposal, whose number is 0 if there is none. */
  public Proposal getProposal() {
    return proposal;
  }

  private boolean hasStoredProposal(Follower follower) {
    return follower.latest.getRecovered()
        && follower.latest.getProposalNumber() == proposal.getNumber();
  }

  private int countFollowers(Predicate<Follower> condition) {
    int count = 0;
    for (Follower follower : followers.values()) {
      count += condition.test(follower) ? 1 : 0;
    }
    return count;
  }
}
