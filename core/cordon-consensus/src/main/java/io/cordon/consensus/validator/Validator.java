package io.cordon.consensus.validator;

import com.google.protobuf.ByteString;
import io.cordon.consensus.BlockForecast;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.commit.Certifier;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.commit.LogCheckpoint;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Vertex;
import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.intake.BlockSource;
import io.cordon.consensus.intake.CompactBlocks;
import io.cordon.consensus.log.EpochLog;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.paxos.Election;
import io.cordon.consensus.paxos.Replicator;
import io.cordon.consensus.proto.Announcement;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.BlockList;
import io.cordon.consensus.proto.ColdStartAnswer;
import io.cordon.consensus.proto.ColdStartQuery;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.Proposal;
import io.cordon.protocol.BootIds;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Workload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the domain's validator for one ballot: it creates blocks, has them chosen, signs and sends
 * them.
 *
 * <p>The boot id is drawn for this ballot alone and rounds only increase under it, so the domain
 * never signs conflicting blocks with one boot id, whatever happens to its disks. A proposal taken
 * over from a predecessor keeps its boot id and its block ids.
 */
public final class Validator {
  private static final int MAX_BLOCKS_PER_PROPOSAL = 32;

  /** The interval between proposals during a catch-up, which a broadcast each round would slow. */
  private static final int CATCH_UP_PROPOSAL_INTERVAL_MS = 250;

  private static final int ANNOUNCEMENT_MARGIN_MS = 60;
  private static final int MAX_ANNOUNCEMENT_INTERVAL_MS = Peers.SILENCE_MS / 2;
  private static final long NO_TIMER = Long.MAX_VALUE;

  public final Replicator replicator;

  private final HostContext context;
  private final Environment environment;
  private final LogApplication application;
  private final LocalLog log;
  private final Peers peers;
  private final Election.Result election;
  private final int coldStartId;
  private final BlockBuilder builder;
  private final RoundInterval interval;
  private final Pacer pacer;
  private final HoldingQueries holdingQueries;
  private final StandbyProbes probes;
  private @Nullable ColdStart coldStart;
  private boolean stopped;
  private long timerDueMs = NO_TIMER;
  private long proposalTimeMs;
  private long broadcastTimeMs;
  private long probeTimeMs;
  private int blockedTickCount;

  public Validator(
      HostContext context,
      LogApplication application,
      LocalLog log,
      Peers peers,
      Replicator replicator,
      Election.Result election) {
    this.context = context;
    this.environment = context.environment();
    this.application = application;
    this.log = log;
    this.peers = peers;
    this.replicator = replicator;
    this.election = election;
    long randomId = environment.getRandom().nextLong();
    int inheritedId = election.warm() ? election.latest().getColdStartId() : 0;
    this.coldStartId = inheritedId == 0 ? BootIds.getColdStartId(randomId) : inheritedId;
    this.builder = new BlockBuilder(context, BootIds.replaceColdStartId(randomId, coldStartId));
    this.holdingQueries = new HoldingQueries(context, peers);
    this.probes = new StandbyProbes(context.host(), environment.getMonotonicTimeMs());
    Parameters parameters = context.cluster().getParameters();
    this.interval = new RoundInterval(parameters, takeSample());
    this.pacer = new Pacer(parameters, interval, environment.getMonotonicTimeMs());
  }

  /** Finishes the predecessor's proposal, or begins a cold start. */
  public void startValidator(boolean resumePermitted) {
    proposalTimeMs = environment.getMonotonicTimeMs();
    broadcastTimeMs = proposalTimeMs;
    probeTimeMs = proposalTimeMs;
    peers.sendToValidators(createAnnouncement());
    if (election.warm()) {
      startProposal(election.latest().toBuilder(), election.holder());
    } else {
      coldStart = new ColdStart(context, log, peers, election, resumePermitted);
      replicator.sendReplicate(List.of());
    }
  }

  public void stopValidator() {
    stopped = true;
    environment.getNetwork().setSaturated(Workload.VALIDATOR, false);
  }

  public void onTick() {
    long nowMs = environment.getMonotonicTimeMs();
    replicator.onTick();
    boolean blocked =
        replicator.isProposalOutstanding() || (coldStart != null && coldStart.isStateLost());
    blockedTickCount = blocked ? blockedTickCount + 1 : 0;
    if (coldStart != null) {
      coldStart.sendQueries();
    }
    if (interval.isSampleDue(nowMs, log.getCurrent().dag.getQuorumRound())) {
      interval.addSample(
          takeSample(),
          log.getChain().getRoster().getActiveDomains().size(),
          application.isEventLoopShared());
      peers.setRequestedIntervalMs(interval.getRequestedMs());
      // A host that has replicas needs evidence from others, and has a load signal of its own.
      environment
          .getNetwork()
          .setSaturated(
              Workload.VALIDATOR,
              interval.isLimitedByProcessor() && !application.isEventLoopShared());
    }
    interval.selectInterval(
        peers.listRequestedIntervalsMs(), log.getChain().getRoster().getMaxFaulty());
    if (peers.isWarmingUp()) {
      interval.extendForWarmUp(peers.haveAllDomainsStarted());
    } else {
      interval.endWarmUp();
    }
    long roundMs =
        Math.max(pacer.getIntervalMs(log.getCurrent().committer, false), pacer.getMedianDelayMs());
    if (nowMs - broadcastTimeMs
        >= Math.min(roundMs + ANNOUNCEMENT_MARGIN_MS, MAX_ANNOUNCEMENT_INTERVAL_MS)) {
      broadcastTimeMs = nowMs;
      peers.sendToValidators(createAnnouncement());
    }
    if (nowMs - probeTimeMs >= MAX_ANNOUNCEMENT_INTERVAL_MS) {
      probeTimeMs = nowMs;
      probeSilentDomains(nowMs);
    }
  }

  private void probeSilentDomains(long nowMs) {
    ByteString announcement = peers.encodeMessage(createAnnouncement());
    probes
        .selectHosts(log.getChain().getRoster(), peers.listUnreachableDomains(), nowMs)
        .forEach(host -> peers.sendEncoded(host, Channel.CONSENSUS, announcement));
  }

  private RoundInterval.Sample takeSample() {
    return new RoundInterval.Sample(
        environment.getMonotonicTimeMs(),
        environment.getBusyTimeMs(),
        log.getCurrent().dag.getQuorumRound());
  }

  public RoundInterval getInterval() {
    return interval;
  }

  /** Tells a new validator of another domain about the block that went to its predecessor. */
  public void announceTo(int host) {
    peers.sendMessage(host, Channel.CONSENSUS, createAnnouncement());
  }

  /** Answers unless the log has yet to catch up with the position on this domain's disks. */
  public void onColdStartQuery(int host, int domain, ColdStartQuery query) {
    Progress stored =
        Progress.newBuilder()
            .setEpoch(election.latest().getEpoch())
            .setQuorumRound(election.latest().getRound())
            .build();
    boolean stateLost = coldStart != null && coldStart.isStateLost();
    if (!stateLost && Peers.isAhead(stored, log.getProgress(), 1)) {
      return;
    }
    ColdStartAnswer.Builder answer =
        ColdStartAnswer.newBuilder().setNonce(query.getNonce()).setStateLost(stateLost);
    Vertex latest = log.getCurrent().dag.getLatestVertex(domain);
    if (latest != null) {
      answer.setLatestHeader(latest.block.getSignedHeader());
    }
    peers.sendMessage(
        host, Channel.CONSENSUS, ConsensusMessage.newBuilder().setColdStartAnswer(answer));
  }

  /** Takes every step that the current state allows, except that blocks are created by a timer. */
  public void advanceValidator() {
    Proposal.Builder first = coldStart == null ? null : coldStart.tryFinish();
    if (first != null) {
      coldStart = null;
      startProposal(first, election.holder());
    }
    Proposal chosen = replicator.pollChosen();
    if (chosen != null) {
      publishBlocks(chosen);
    }

    schedulePacing();
  }

  /** Sets the timer for the next block if it is due earlier than the current timer. */
  public void schedulePacing() {
    long nowMs = environment.getMonotonicTimeMs();
    long dueMs = Math.max(computeDueTimeMs(nowMs), nowMs);
    if (dueMs >= timerDueMs) {
      return;
    }
    timerDueMs = dueMs;
    // Deferring lets the blocks that have already arrived become parents.
    if (dueMs == nowMs) {
      environment.defer(() -> onTimer(dueMs));
    } else {
      environment.schedule(dueMs - nowMs, () -> onTimer(dueMs));
    }
  }

  public BlockForecast forecastBlocks() {
    return pacer.forecastBlocks(log.getCurrent().committer, environment.getMonotonicTimeMs());
  }

  /** Returns whether the next block will be proposed in this iteration of the event loop. */
  public boolean isBlockDue() {
    long nowMs = environment.getMonotonicTimeMs();
    return computeDueTimeMs(nowMs) <= nowMs;
  }

  private void onTimer(long dueMs) {
    if (dueMs != timerDueMs) {
      return;
    }
    timerDueMs = NO_TIMER;
    long nowMs = environment.getMonotonicTimeMs();
    if (computeDueTimeMs(nowMs) > nowMs) {
      schedulePacing();
    } else if (!peers.isBehindByRounds(Peers.MAX_LAG_ROUNDS) || isCatchUpProposalDue(nowMs)) {
      proposeBlocks(nowMs);
    }
  }

  /**
   * A late block above the garbage round is still committed. The domain's silence in the log is
   * then its remaining lag, and not the pause plus the whole catch-up.
   */
  private boolean isCatchUpProposalDue(long nowMs) {
    return nowMs - proposalTimeMs >= CATCH_UP_PROPOSAL_INTERVAL_MS
        && !peers.isBehindByRounds(Committer.GARBAGE_DEPTH_ROUNDS - Peers.MAX_LAG_ROUNDS);
  }

  private long computeDueTimeMs(long nowMs) {
    EpochLog current = log.getCurrent();
    if (stopped
        || coldStart != null
        || replicator.isProposalOutstanding()
        || current.getEpoch() != log.getChain().getRoster().getEpoch()
        || current.isComplete()) {
      return NO_TIMER;
    }
    long quorumRound = current.dag.getQuorumRound();
    long nextRound = computeNextRound();
    if (nextRound != quorumRound + 1) {
      // The pending commits decide rounds, which then need no back-filling.
      boolean awaitsCommits =
          log.hasCommitBacklog() && quorumRound - nextRound >= MAX_BLOCKS_PER_PROPOSAL;
      return nextRound <= quorumRound && !awaitsCommits ? nowMs : NO_TIMER;
    }
    boolean hasContent = application.hasPayload() || current.certifier.hasUnattestedCheckpoint();
    return pacer.computeDueTimeMs(
        current.committer, quorumRound, hasContent, isEpochChanging(), nowMs);
  }

  /** Covers the block that attests an epoch's end, and the rounds that the next commit needs. */
  private boolean isEpochChanging() {
    EpochLog current = log.getCurrent();
    return current.getFinalCheckpoint() == null
        ? current.getEpoch() > 0 && current.dag.getQuorumRound() < Committer.FIRST_ANCHOR_ROUND + 2
        : current.certifier.hasUnattestedCheckpoint();
  }

  /** Skips only rounds whose blocks could neither vote for nor certify an undecided slot. */
  private long computeNextRound() {
    EpochLog current = log.getCurrent();
    Proposal last = replicator.getProposal();
    long lastRound =
        Math.max(
            last.getEpoch() == current.getEpoch() ? last.getRound() : 0,
            current.dag.getLatestRound(context.domain()));
    long decidedRound = current.committer.getDecidedRound();
    return Math.max(
        lastRound + 1, decidedRound < Committer.FIRST_ANCHOR_ROUND ? 1 : decidedRound + 2);
  }

  /** Proposes the next block, or back-fills the rounds up to the quorum round. */
  private void proposeBlocks(long nowMs) {
    EpochLog current = log.getCurrent();
    long firstRound = computeNextRound();
    long targetRound = Math.max(firstRound, current.dag.getQuorumRound());
    List<ParentSelection> selections =
        selectParents(firstRound, Math.min(targetRound, firstRound + MAX_BLOCKS_PER_PROPOSAL - 1));
    if (selections.isEmpty()) {
      return;
    }
    long lastRound = selections.getLast().getRound();
    BlockContent.Builder content =
        BlockContent.newBuilder().setTimestampMs(log.getClock().createTimestampMs());
    if (lastRound == targetRound) {
      content.addAllAttestations(current.certifier.createAttestations());
      if (current.getFinalCheckpoint() == null && application.hasPayload()) {
        content.setPayload(application.takePayload(current.intake.getLimits().payloadBytes()));
      }
    }
    Proposal.Builder proposal =
        Proposal.newBuilder().setEpoch(current.getEpoch()).setRound(lastRound);
    builder
        .buildBlocks(current.dag.getRoster(), selections, content.build())
        .forEach(block -> proposal.addBlocks(block.getEncoding()));
    pacer.recordProposal(nowMs);
    startProposal(proposal, context.host());
  }

  /** Stops before the first round that lacks Q parents within the budget. */
  private List<ParentSelection> selectParents(long firstRound, long lastRound) {
    EpochLog current = log.getCurrent();
    List<ParentSelection> selections = new ArrayList<>();
    for (long round = firstRound; round <= lastRound; round++) {
      ParentSelection selection =
          new ParentSelection(
              current.committer,
              current.intake.getLimits(),
              round,
              context.domain(),
              round > firstRound);
      holdingQueries.queryDeferredBlocks(selection);
      if (!selection.isComplete()) {
        break;
      }
      selection.markReferenced();
      selections.add(selection);
    }

    return selections;
  }

  private void startProposal(Proposal.Builder proposal, int holder) {
    proposalTimeMs = environment.getMonotonicTimeMs();
    blockedTickCount = 0;
    replicator.startProposal(proposal.setColdStartId(coldStartId), holder);
  }

  /** Signs and sends the blocks of a chosen proposal whose slots are still empty. */
  private void publishBlocks(Proposal chosen) {
    EpochLog current = log.getCurrent();
    List<ByteString> signed =
        chosen.getBlocksList().stream()
            .map(Block::decodeTrusted)
            .filter(block -> block.getEpoch() == current.getEpoch())
            .filter(
                block -> current.dag.getRound(block.getRound()).getSlot(context.domain()).isEmpty())
            .map(block -> block.encodeSigned(context.host(), context.signer()))
            .toList();
    if (signed.isEmpty()) {
      return;
    }
    broadcastTimeMs = environment.getMonotonicTimeMs();
    BlockList.Builder blocks = BlockList.newBuilder();
    for (ByteString encoding : signed) {
      Block block = Block.decodeTrusted(encoding);
      blocks.addBlocks(
          CompactBlocks.isRestorable(current.dag, block) ? block.encodeCompact() : encoding);
    }
    peers.sendToValidators(ConsensusMessage.newBuilder().setBlocks(blocks));
    try {
      log.offerBlocks(signed, new BlockSource(BlockSource.Kind.OWN_DOMAIN, -1, context.domain()));
    } catch (InvalidMessageException e) {
      throw new IllegalStateException("this domain created an invalid block", e);
    }
  }

  private ConsensusMessage.Builder createAnnouncement() {
    Announcement.Builder announcement =
        Announcement.newBuilder()
            .setAwaitsFollowers(
                replicator.isProposalOutstanding()
                    && blockedTickCount * Peers.TICK_MS >= Peers.SILENCE_MS
                    && replicator.hasMajority(blockedTickCount / 2));
    Vertex latest = log.getCurrent().dag.getLatestVertex(context.domain());
    if (latest != null) {
      announcement.setLatestBlock(latest.block.getKey().toReference());
    }
    // The old epoch may never have Q domains again, so its end must not depend on further blocks.
    if (log.getCurrent().getFinalCheckpoint() instanceof LogCheckpoint last
        && !last.isAttestedBy(context.domain())
        && replicator.isFinalCommitStored(last.state.getCommitIndex())) {
      Certifier certifier = log.getCurrent().certifier;
      announcement.setFinalAttestation(certifier.signStatement(last));
      if (certifier.countOwnAttestation(last, announcement.getFinalAttestation())) {
        log.scheduleCommits();
      }
    }
    return ConsensusMessage.newBuilder().setAnnouncement(announcement);
  }

  /**
   * Returns how many ticks the validator has waited for something that a new election can change: a
   * majority for its proposal, or a standby that has the state that the others lost.
   */
  public int getBlockedTickCount() {
    return blockedTickCount;
  }

  public @Nullable ColdStart getColdStart() {
    return coldStart;
  }
}
