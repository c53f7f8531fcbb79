package io.cordon.consensus.host;

import io.cordon.consensus.LogApplication;
import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.paxos.Acceptor;
import io.cordon.consensus.paxos.Election;
import io.cordon.consensus.paxos.Replicator;
import io.cordon.consensus.proto.Acknowledgement;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.Prepare;
import io.cordon.consensus.proto.Promise;
import io.cordon.consensus.proto.Rejection;
import io.cordon.consensus.proto.Replicate;
import io.cordon.consensus.proto.Resignation;
import io.cordon.consensus.validator.Validator;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects the domain's validator among its standbys, without the log.
 *
 * <p>A standby is a follower, a candidate (it has an {@link Election}) or the validator. Timeouts
 * affect only who runs: a block is signed after a majority has stored it, and a successor learns it
 * from a majority that then refuses the predecessor. Timeouts count ticks, not time, so a host that
 * was paused does not mistake its own pause for a failure of the others.
 */
final class Failover {
  /**
   * A busy validator can be silent for a second, and its successor inherits the load. A crash does
   * not wait for this timeout, because it resets the connection. See journal/pause-recovery.md.
   */
  static final int ELECTION_TIMEOUT_MS = 1_500;

  private static final int ELECTION_TIMEOUT_TICKS = ELECTION_TIMEOUT_MS / Peers.TICK_MS;

  /** A standby that heard its validator this recently ignores other candidates. */
  private static final int VALIDATOR_ALIVE_TICKS = ELECTION_TIMEOUT_TICKS / 2;

  /** A validator waits this long for its followers, so that their pause causes no election. */
  private static final int RESIGNATION_TICKS = 2 * ELECTION_TIMEOUT_TICKS;

  private static final int TICKS_PER_RANK = 2;
  private static final int MAX_BACKOFF_DOUBLINGS = 4;
  private static final int DISK_STUCK_TICKS = 10;

  private static final int NO_HOST = -1;

  /**
   * A draining standby starts an election only if no other has done so within these further ticks.
   */
  private static final int DRAINING_DELAY_TICKS = 40;

  private static final Logger LOGGER = LoggerFactory.getLogger(Failover.class);

  private final HostContext context;
  private final Environment environment;
  private final LogApplication application;
  private final LocalLog log;
  private final Peers peers;
  final Acceptor acceptor;
  private final LongConsumer takeoverCounter;
  private final LagMonitor lagMonitor = new LagMonitor();
  private final PauseMonitor pauseMonitor;
  private List<Integer> standbys = List.of();
  private @Nullable Election election;
  private @Nullable Validator validator;

  /** The host that this standby last followed, or itself. */
  private int validatorHost = NO_HOST;

  /** The sender of the promised ballot, which gets the promise or the acknowledgements. */
  private int ballotHost = NO_HOST;

  /** The latest Replicate message of the promised ballot, or 0 before the first. */
  private long replicateSequence;

  /** The election age in the latest Prepare of the promised ballot. */
  private long electionAgeMs;

  private long highestBallot;
  private int validatorSilentTicks;
  private int ticksUntilElection;
  private int failedElectionCount;
  private boolean draining;
  private boolean resumePermitted;

  Failover(HostContext context, LogApplication application, LocalLog log, Peers peers) {
    this.context = context;
    this.environment = context.environment();
    this.application = application;
    this.log = log;
    this.peers = peers;
    this.pauseMonitor = new PauseMonitor(context, log, peers);
    this.acceptor = new Acceptor(environment, log, this::onDurable);
    this.takeoverCounter =
        environment
            .getMetrics()
            .registerCounter("consensus_takeovers", "Times this host became the validator");
  }

  /** Adopts the standbys of the latest epoch. A changed list starts over with a cold start. */
  void updateStandbys() {
    StandbyList latest = StandbyList.findLatest(log, context.domain());
    if (!latest.hosts().equals(standbys) || latest.epoch() != acceptor.getStandbyEpoch()) {
      resignRole("the list of standbys changed");
      acceptor.setStandbyEpoch(latest.epoch());
      standbys = latest.hosts();
      validatorHost = NO_HOST;
      ballotHost = NO_HOST;
      ticksUntilElection = standbys.indexOf(context.host()) * TICKS_PER_RANK;
    }
  }

  /** The permission ends when this standby has recovered, so it covers one loss of state. */
  void permitResumeAfterStateLoss() {
    resumePermitted = true;
  }

  void onTick() {
    resumePermitted &= !isRecovered();
    acceptor.onTick();
    pauseMonitor.recordTick(environment.getMonotonicTimeMs());
    lagMonitor.recordTick(
        validator != null
            && LagMonitor.isLagging(log, peers, validator.replicator, context.domain()),
        environment.getMonotonicTimeMs());
    validatorSilentTicks = Math.min(validatorSilentTicks + 1, ELECTION_TIMEOUT_TICKS);
    if (validator != null) {
      validator.onTick();
      checkValidator(validator);
    } else if (election != null) {
      continueElection(election);
    } else if (isStandby()
        && !isDiskStuck()
        && --ticksUntilElection < (draining ? -DRAINING_DELAY_TICKS : 0)) {
      startElection();
    }
  }

  /** Continues whatever waited for the log or for a message. */
  void advanceFailover() {
    acceptor.tryAcceptOffer();
    if (validator != null) {
      validator.advanceValidator();
    }
  }

  void onPrepare(int host, Prepare prepare) {
    if (!isCurrentStandby(host, prepare.getStandbyEpoch())
        || isDiskStuck()
        || prepare.getBallot() > Ballots.MAX_BALLOT) {
      return;
    }
    boolean validatorAlive =
        validator != null
            ? validator.replicator.hasMajority(VALIDATOR_ALIVE_TICKS)
            : validatorHost != NO_HOST && validatorSilentTicks <= VALIDATOR_ALIVE_TICKS;
    // A candidate that has restarted is probably behind; a recovered standby starts its own
    // election.
    if ((validatorAlive && host != validatorHost) || (isRecovered() && !prepare.getRecovered())) {
      return;
    }
    long floor =
        Math.max(acceptor.getPromisedBallot(), election == null ? 0 : election.getBallot());
    if (prepare.getBallot() < floor) {
      sendRejection(host, floor);
      return;
    }
    followBallot(host, prepare.getBallot());
    electionAgeMs = prepare.getElectionAgeMs();
    // A candidate that waits for no disk may be one that receives no promise in time.
    if (prepare.getSyncing() || acceptor.isSyncing()) {
      resetElectionTimer();
    }
    sendDurableState();
  }

  void onPromise(int host, Promise promise) {
    if (election != null && standbys.contains(host)) {
      election.addPromise(host, promise, environment.getMonotonicTimeMs());
      advanceElection(election);
    }
  }

  /** Handles a message whose blocks and epoch changes were already offered to the log. */
  void onReplicate(int host, Replicate message) {
    if (!isCurrentStandby(host, message.getStandbyEpoch())
        || message.getBallot() > Ballots.MAX_BALLOT) {
      return;
    }
    if (message.getBallot() < acceptor.getPromisedBallot()) {
      sendRejection(host, acceptor.getPromisedBallot());
      return;
    }
    followBallot(host, message.getBallot());
    validatorHost = host;
    validatorSilentTicks = 0;
    failedElectionCount = 0;
    resetElectionTimer();
    replicateSequence = Math.max(replicateSequence, message.getSequence());
    if (message.getAdmittedIncarnationsList().contains(acceptor.getIncarnation())) {
      acceptor.admitAtProposal(message.getProposalNumber());
    }
    boolean syncing = acceptor.isSyncing();
    if (message.hasProposal()) {
      acceptor.offerProposal(message.getProposal(), host);
    }
    // A sync that this message started acknowledges it on completion, which saves a packet.
    if (syncing || !acceptor.isSyncing()) {
      sendDurableState();
    }
  }

  void onAcknowledgement(int host, Acknowledgement acknowledgement) {
    if (validator != null) {
      validator.replicator.onAcknowledgement(host, acknowledgement);
    }
  }

  /**
   * A rejected validator starts an election at once: only a live successor makes its followers
   * refuse.
   */
  void onRejection(Rejection rejection) {
    if (rejection.getPromisedBallot() > Ballots.MAX_BALLOT) {
      return;
    }
    highestBallot = Math.max(highestBallot, rejection.getPromisedBallot());
    if (validator != null && rejection.getPromisedBallot() > acceptor.getPromisedBallot()) {
      resignRole("a standby has promised a higher ballot");
      startElection();
    } else if (election != null && rejection.getPromisedBallot() > election.getBallot()) {
      abandonElection();
    }
  }

  /** A reset that only this standby sees deposes nobody: the others still hear the validator. */
  void onPeerDisconnected(int host) {
    if (host == ballotHost) {
      expireElectionTimeout();
    }
  }

  void onResignation(int host, Resignation resignation) {
    if (host == ballotHost && resignation.getBallot() == acceptor.getPromisedBallot()) {
      lagMonitor.recordResignation(environment.getMonotonicTimeMs());
      expireElectionTimeout();
      if (resignation.hasSuccessor()) {
        ticksUntilElection =
            resignation.getSuccessor() == context.host()
                ? 0
                : ticksUntilElection + VALIDATOR_ALIVE_TICKS;
      }
    }
  }

  private void followBallot(int host, long ballot) {
    election = null;
    if (ballot > acceptor.getPromisedBallot() || host != ballotHost) {
      resignRole("host " + host + " has a higher ballot");
      acceptor.promiseBallot(ballot);
      ballotHost = host;
      replicateSequence = 0;
      resetElectionTimer();
    }
  }

  private void onDurable() {
    if (validator != null) {
      validator.replicator.acknowledgeLocally();
      validator.advanceValidator();
    } else if (election != null) {
      advanceElection(election);
    } else if (ballotHost != NO_HOST) {
      sendDurableState();
    }
  }

  private void sendDurableState() {
    ConsensusMessage.Builder message = ConsensusMessage.newBuilder();
    if (replicateSequence > 0) {
      message.setAcknowledgement(
          acceptor.createAcknowledgement(replicateSequence).toBuilder()
              .setReachesQuorum(peers.reachesQuorum())
              .setMeanWaitUs(draining ? 0 : pauseMonitor.getMeanWaitUs()));
    } else {
      Promise promise = acceptor.createPromise(acceptor.getPromisedBallot(), electionAgeMs);
      if (promise == null) {
        return;
      }
      message.setPromise(promise);
    }
    peers.sendMessage(ballotHost, Channel.FAILOVER, message);
  }

  private void startElection() {
    highestBallot =
        Ballots.createBallotAbove(
            Math.max(highestBallot, acceptor.getPromisedBallot()), environment);
    election =
        new Election(
            highestBallot, standbys.size(), failedElectionCount, environment.getMonotonicTimeMs());
    continueElection(election);
  }

  private void continueElection(Election current) {
    long nowMs = environment.getMonotonicTimeMs();
    if (current.isExpired(nowMs)) {
      abandonElection();
      return;
    }
    current.discardExpiredPromises(nowMs);
    Prepare prepare =
        Prepare.newBuilder()
            .setStandbyEpoch(acceptor.getStandbyEpoch())
            .setBallot(current.getBallot())
            .setRecovered(isRecovered())
            .setElectionAgeMs(current.getAgeMs(nowMs))
            .setSyncing(acceptor.isSyncing())
            .build();
    for (int host : standbys) {
      if (host != context.host() && !current.hasPromise(host)) {
        peers.sendMessage(
            host, Channel.FAILOVER, ConsensusMessage.newBuilder().setPrepare(prepare));
      }
    }
    advanceElection(current);
  }

  /**
   * The candidate promises last, so that an election that cannot succeed does not stop a live
   * validator.
   */
  private void advanceElection(Election current) {
    long nowMs = environment.getMonotonicTimeMs();
    if (current.isNearMajority()) {
      acceptor.promiseBallot(current.getBallot());
      ballotHost = NO_HOST;
    }
    Promise own = acceptor.createPromise(current.getBallot(), current.getAgeMs(nowMs));
    if (own == null) {
      return;
    }
    current.addPromise(context.host(), own, nowMs);
    Election.Result result = current.tryFinish(nowMs);
    if (result != null) {
      becomeValidator(result);
    }
  }

  private void abandonElection() {
    election = null;
    failedElectionCount = Math.min(failedElectionCount + 1, MAX_BACKOFF_DOUBLINGS);
    ticksUntilElection = environment.getRandom().nextInt(TICKS_PER_RANK << failedElectionCount);
  }

  private void becomeValidator(Election.Result result) {
    LOGGER.info(
        "Host {} is the validator of domain {} after a {}",
        context.host(),
        context.domain(),
        result.warm() ? "failover" : "cold start");
    election = null;
    failedElectionCount = 0;
    validatorHost = context.host();
    takeoverCounter.accept(1);
    peers.setValidatorBallot(result.ballot());
    Replicator replicator = new Replicator(context, peers, acceptor, standbys, result);
    validator = new Validator(context, application, log, peers, replicator, result);
    validator.startValidator(resumePermitted);
    application.onRoleChanged(true);
  }

  private void checkValidator(Validator current) {
    Resignation.Builder resignation =
        Resignation.newBuilder().setBallot(acceptor.getPromisedBallot());
    if (findResignationReason(current) instanceof String reason) {
      resignRole(reason);
      expireElectionTimeout();
    } else if (selectSuccessor(current.replicator) instanceof Integer successor) {
      resignRole("host " + successor + " reaches more domains or has shorter pauses");
      resignation.setSuccessor(successor);
    } else {
      return;
    }
    peers.sendToOwnStandbys(
        Channel.FAILOVER, ConsensusMessage.newBuilder().setResignation(resignation));
  }

  private @Nullable Integer selectSuccessor(Replicator replicator) {
    Integer host =
        lagMonitor.selectSuccessor(log, peers, replicator, environment.getMonotonicTimeMs());
    return host != null ? host : pauseMonitor.selectSuccessor(replicator);
  }

  private @Nullable String findResignationReason(Validator current) {
    if (!current.replicator.hasMajority(RESIGNATION_TICKS)) {
      return "no recovered majority of standbys answers";
    } else if (isDiskStuck() && current.replicator.canFollowersTakeOver()) {
      return "the disk is full or stuck";
    } else if (draining && current.replicator.canFollowersTakeOver()) {
      return "the host is draining";
    } else if (standbys.size() > 1
        // A proposal's sync can be queued behind one that has just started.
        && current.getBlockedTickCount()
            >= RESIGNATION_TICKS + 2 * acceptor.getLastSyncTickCount()) {
      return "it cannot create blocks with the standbys that elected it";
    } else if (current.replicator.hasFollowerMajority(VALIDATOR_ALIVE_TICKS)
        && lagMonitor.tryStartHandover(environment.getMonotonicTimeMs())) {
      return "it has lagged the log for " + LagMonitor.LAG_TIMEOUT_MS + " ms";
    }
    return null;
  }

  private void resignRole(String reason) {
    election = null;
    if (validator != null) {
      LOGGER.info("Host {} is no longer the validator: {}", context.host(), reason);
      validator.stopValidator();
      validator = null;
      peers.setValidatorBallot(0);
      validatorSilentTicks = ELECTION_TIMEOUT_TICKS;
      resetElectionTimer();
      application.onRoleChanged(false);
    }
  }

  private void resetElectionTimer() {
    ticksUntilElection = ELECTION_TIMEOUT_TICKS + computeRankDelayTicks();
  }

  private void expireElectionTimeout() {
    validatorSilentTicks = ELECTION_TIMEOUT_TICKS;
    ticksUntilElection = Math.min(ticksUntilElection, computeRankDelayTicks());
  }

  /** Standbys start elections one after another, in list order after the last validator. */
  private int computeRankDelayTicks() {
    int distance = standbys.indexOf(context.host()) - standbys.indexOf(validatorHost) - 1;
    return Math.floorMod(distance, standbys.size()) * TICKS_PER_RANK;
  }

  private void sendRejection(int host, long ballot) {
    Rejection rejection = Rejection.newBuilder().setPromisedBallot(ballot).build();
    peers.sendMessage(
        host, Channel.FAILOVER, ConsensusMessage.newBuilder().setRejection(rejection));
  }

  private boolean isCurrentStandby(int host, long standbyEpoch) {
    return standbyEpoch == acceptor.getStandbyEpoch() && isStandby() && standbys.contains(host);
  }

  void setDraining(boolean isDraining) {
    draining = isDraining;
  }

  boolean isStandby() {
    return standbys.contains(context.host());
  }

  boolean isDiskStuck() {
    return acceptor.getStuckTickCount() >= DISK_STUCK_TICKS;
  }

  boolean isRecovered() {
    return acceptor.isRecovered();
  }

  @Nullable Validator getValidator() {
    return validator;
  }

  /**
   * Returns the host that runs the validator, unless it has been silent for an election timeout.
   */
  OptionalInt getValidatorHost() {
    return validator != null
            || (validatorHost != NO_HOST && validatorSilentTicks < ELECTION_TIMEOUT_TICKS)
        ? OptionalInt.of(validatorHost)
        : OptionalInt.empty();
  }
}
