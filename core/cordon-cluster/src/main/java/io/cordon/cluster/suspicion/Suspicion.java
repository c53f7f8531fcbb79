package io.cordon.cluster.suspicion;

import io.cordon.cluster.placement.Penalties;
import io.cordon.cluster.placement.Purgatory;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.proto.ProgressRecord;
import io.cordon.cluster.proto.RoundSample;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.Timeouts;
import io.cordon.protocol.Downtimes;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Downtime;
import io.cordon.protocol.proto.DrainChange;
import io.cordon.protocol.proto.DrainRequest;
import io.cordon.protocol.proto.HostReport;
import io.cordon.protocol.proto.ManagementRecord;
import java.util.List;

/** Keeps active time, and finds silent domains and hosts. */
public final class Suspicion {
  /** Blocks this many rounds above the commit that ends a stall may have been signed before it. */
  private static final int PRE_STALL_ROUNDS = 2;

  /** Cold standbys on slow machines have needed over 20 s to elect a validator that keeps up. */
  private static final int START_GRACE_PERIODS = 3;

  private final ClusterState state;
  private final Timeouts timeouts;
  private final Purgatory purgatory;

  public Suspicion(ClusterState state, Purgatory purgatory) {
    this.state = state;
    this.timeouts = state.timeouts;
    this.purgatory = purgatory;
  }

  public void advanceTime(long logTimeMs, List<DomainBlock> blocks) {
    ProgressRecord.Builder progress = state.progress;
    long gapMs = progress.getCommitIndex() == 1 ? 0 : logTimeMs - progress.getLogTimeMs();
    progress
        .setLogTimeMs(logTimeMs)
        .setActiveMs(progress.getActiveMs() + Math.min(gapMs, timeouts.maxIncrementMs));
    for (DomainBlock block : blocks) {
      progress.setHighestRound(Math.max(progress.getHighestRound(), block.round()));
    }
    List<Downtime> downtimes =
        Downtimes.advanceTime(
            progress.getDowntimesList(),
            logTimeMs - gapMs,
            logTimeMs,
            progress.getTimeUnconfirmed());
    if (state.isEnabled(ProtocolFeature.LISTED_DOWNTIMES)
        && !downtimes.equals(progress.getDowntimesList())) {
      progress.clearDowntimes().addAllDowntimes(downtimes);
      state.changes.markGlobalStateChanged();
    }
    long graceEndMs = state.getActiveMs() + timeouts.graceMs;
    if (gapMs >= timeouts.stallMs) {
      progress.setFirstResumedRound(progress.getHighestRound() + PRE_STALL_ROUNDS + 1);
      state.domains.forEach(domain -> domain.setGraceEndMs(graceEndMs));
    }
    if (gapMs >= timeouts.longStallMs && state.cluster.hasObjectDirectories()) {
      progress.setStartMs(state.getActiveMs());
      state.domains.forEach(DomainRecord.Builder::clearFirstHeardMs);
    }
    if (gapMs >= timeouts.longStallMs) {
      state.hosts.forEach(host -> host.setGraceEndMs(graceEndMs));
      for (GroupState group : state.groups) {
        for (MemberState member : group.members) {
          member.graceEndMs = graceEndMs;
        }
      }
    }
  }

  /**
   * A block shows that its domain was alive when the log reached the block's round. Its timestamp
   * shows nothing: a correct clock may be wrong, and a hostile one says anything.
   */
  public void applyBlock(DomainBlock block) {
    long nowMs = state.getActiveMs();
    long heardMs = nowMs;
    for (int i = state.progress.getRoundSamplesCount() - 1;
        i >= 0 && state.progress.getRoundSamples(i).getRound() >= block.round();
        i--) {
      heardMs = state.progress.getRoundSamples(i).getActiveMs();
    }
    DomainRecord.Builder domain = state.domains.get(block.domain());
    domain.setLastHeardMs(Math.max(domain.getLastHeardMs(), heardMs));
    if (nowMs - heardMs <= timeouts.maxLagMs && isAfterStall(block)) {
      domain
          .setSilent(false)
          .setLagging(false)
          .clearCatchUpReporters()
          .setGraceEndMs(shortenGrace(domain.getGraceEndMs()));
      if (!domain.hasFirstHeardMs() && state.cluster.hasObjectDirectories()) {
        domain.setFirstHeardMs(nowMs);
      }
    }
    domain.setLastBlockMs(nowMs);
    if (block.equivocation()) {
      state.changes.equivocatingDomains.add(block.domain());
    }
  }

  /** A replica that votes has replayed its disk, so it and its host need no more grace. */
  public void recordReplicaHeard(DomainBlock block, MemberState member) {
    member.lastVoteMs = state.getActiveMs();
    if (isAfterStall(block)) {
      member.graceEndMs = shortenGrace(member.graceEndMs);
      recordHostHeard(state.hosts.get(member.host));
    }
  }

  /**
   * Otherwise a learner that is promoted could withhold for the rest of its host's grace period.
   */
  public void recordLearnerHeard(DomainBlock block, int host) {
    if (isAfterStall(block)) {
      recordHostHeard(state.hosts.get(host));
    }
  }

  public void applyHostReport(DomainBlock block, HostReport report) {
    int domain = block.domain();
    if (!state.isHostOfDomain(report.getHost(), domain)) {
      applyCatchUpReport(domain, report);
      return;
    }
    HostRecord.Builder host = state.hosts.get(report.getHost());
    if (report.getUnresponsive()) {
      host.setUnresponsiveEndMs(state.getActiveMs() + timeouts.maxLagMs);
    } else if (host.getDown() != report.getDown()) {
      host.setDown(report.getDown());
      state.changes.markGlobalStateChanged();
      if (report.getDown()) {
        state.changes.downHosts.add(report.getHost());
        delayConviction(block, host);
      } else {
        recordHostHeard(host);
      }
    }
  }

  /**
   * Returns whether {@code domain} will be silent within half a timeout, and lacks the report of
   * {@code reporter}. Earlier reports would shorten the rounds of an idle log, and so add to the
   * lag.
   */
  public boolean needsCatchUpReport(int domain, int reporter) {
    DomainRecord.Builder record = state.domains.get(domain);
    return state.isEnabled(ProtocolFeature.CATCH_UP_REPORTS)
        && domain != reporter
        && !record.getSilent()
        && !record.getCatchUpReportersList().contains(reporter)
        && state.getActiveMs() + timeouts.suspicionMs / 2
            >= Math.max(computeSilenceDeadlineMs(record), record.getCatchUpEndMs());
  }

  /**
   * The blocks of a validator that is far behind are never committed, so only its peers can show
   * that it runs. Of more than f reporters, one is correct.
   */
  private void applyCatchUpReport(int reporter, HostReport report) {
    if (report.getDown()
        || report.getUnresponsive()
        || !state.roster.isActiveHost(report.getHost())
        || !state.isEnabled(ProtocolFeature.CATCH_UP_REPORTS)) {
      return;
    }
    DomainRecord.Builder domain = state.domains.get(state.roster.getDomainOf(report.getHost()));
    if (!domain.getCatchUpReportersList().contains(reporter)) {
      domain.addCatchUpReporters(reporter);
    }
    if (domain.getCatchUpReportersCount() > state.roster.getMaxFaulty()) {
      domain.clearCatchUpReporters().setCatchUpEndMs(state.getActiveMs() + timeouts.suspicionMs);
    }
  }

  /** The state changes at most once per suspicion timeout, which bounds the records it causes. */
  public void applyDrainRequest(int domain, DrainRequest request) {
    if (!state.isHostOfDomain(request.getHost(), domain)) {
      return;
    }
    HostRecord.Builder host = state.hosts.get(request.getHost());
    if (host.getDraining() != request.getDraining()
        && state.getActiveMs() >= host.getNextDrainChangeMs()
        && !(request.getDraining() && request.getByOperator() && hasOperatorDrainOutside(domain))) {
      host.setDraining(request.getDraining())
          .setDrainedByOperator(request.getByOperator())
          .setNextDrainChangeMs(state.getActiveMs() + timeouts.suspicionMs);
      state.changes.markGlobalStateChanged();
      if (state.isEnabled(ProtocolFeature.DRAIN_RECORDS)) {
        state.addRecord(
            ManagementRecord.newBuilder()
                .setDrainChange(
                    DrainChange.newBuilder()
                        .setHost(request.getHost())
                        .setDraining(request.getDraining())));
      }
      if (request.getDraining()) {
        Penalties.recordDrain(state, request.getHost());
      }
    }
  }

  /**
   * One operator key must not steer placement by emptying many domains. A compromised domain can
   * occupy this limit, but that blocks no drain that a host's own key signs.
   */
  private boolean hasOperatorDrainOutside(int domain) {
    for (int host = 0; host < state.roster.getHostCount(); host++) {
      HostRecord.Builder record = state.hosts.get(host);
      if (record.getDraining()
          && record.getDrainedByOperator()
          && state.roster.getDomainOf(host) != domain) {
        return true;
      }
    }
    return false;
  }

  /**
   * Measures the rounds of the last {@code elapsedMs}, and takes their time above {@code
   * maxRoundMs} off every domain's silence. What slows most validators also slows a failover, and
   * replacing a domain would add to the load.
   */
  public void discountSlowRounds(long elapsedMs) {
    ProgressRecord.Builder progress = state.progress;
    long roundCount = progress.getCommitIndex() - progress.getLastSweepCommitIndex();
    progress
        .setLastSweepCommitIndex(progress.getCommitIndex())
        .setMeanRoundMs((3 * progress.getMeanRoundMs() + elapsedMs / roundCount) / 4);
    long delayMs = elapsedMs - roundCount * timeouts.maxRoundMs;
    if (delayMs <= 0) {
      return;
    }
    long nowMs = state.getActiveMs();
    for (DomainRecord.Builder domain : state.domains) {
      if (!domain.getSilent()) {
        domain.setLastHeardMs(Math.min(nowMs, domain.getLastHeardMs() + delayMs));
      }
      if (domain.getCatchUpEndMs() > nowMs - elapsedMs) {
        domain.setCatchUpEndMs(domain.getCatchUpEndMs() + delayMs);
      }
    }
    for (RoundSample.Builder sample : state.progress.getRoundSamplesBuilderList()) {
      sample.setActiveMs(sample.getActiveMs() + delayMs);
    }
  }

  /** Samples the highest round, and finds down hosts whose grace period has ended. */
  public void sweepHosts() {
    ProgressRecord.Builder progress = state.progress;
    progress.addRoundSamples(
        RoundSample.newBuilder()
            .setRound(progress.getHighestRound())
            .setActiveMs(state.getActiveMs()));
    while (progress.getRoundSamplesCount() > 1
        && progress.getRoundSamples(1).getActiveMs()
            <= state.getActiveMs() - 2 * timeouts.suspicionMs) {
      progress.removeRoundSamples(0);
    }
    for (int host = 0; host < state.hosts.size(); host++) {
      if (state.hosts.get(host).getDown()
          && (!state.hosts.get(host).hasPurgatory() || state.hostLoads[host] > 0)) {
        state.changes.downHosts.add(host);
      }
    }
  }

  /** Applies the commit's suspicions, the widest cause first, so that a host is convicted once. */
  public void convictSuspects() {
    long nowMs = state.getActiveMs();
    for (int domain : state.roster.getActiveDomains()) {
      DomainRecord.Builder record = state.domains.get(domain);
      if (!record.getSilent() && nowMs >= computeSilenceDeadlineMs(record)) {
        boolean catchingUp = nowMs < record.getCatchUpEndMs() || mayBeStarting(record);
        record.setLagging(catchingUp).setSilent(!catchingUp);
        if (!catchingUp) {
          convictSilentHosts(state.roster.getActiveHosts(domain), Cause.CAUSE_DOMAIN_SILENT);
        }
      }
    }
    for (int domain : state.changes.equivocatingDomains) {
      purgatory.convictHosts(state.roster.getActiveHosts(domain), Cause.CAUSE_TWIN_BLOCKS);
    }
    if (!state.changes.downHosts.isEmpty()) {
      convictSilentHosts(
          state.changes.downHosts.stream()
              .filter(
                  host ->
                      state.hosts.get(host).getDown()
                          && nowMs >= state.hosts.get(host).getGraceEndMs())
              .toList(),
          Cause.CAUSE_HOST_SILENT);
    }
  }

  /**
   * Returns whether the silent {@code domain} may only be slow to start, and learners can
   * substitute for it. A purgatory would cost a transfer of each of its listed shards. Once heard,
   * a domain gets as long again as it has needed.
   */
  private boolean mayBeStarting(DomainRecord.Builder domain) {
    long startMs = state.progress.getStartMs();
    long durationMs = START_GRACE_PERIODS * timeouts.graceMs;
    if (domain.hasFirstHeardMs()) {
      durationMs = Math.min(durationMs, 2 * (domain.getFirstHeardMs() - startMs));
    }
    return state.cluster.hasObjectDirectories()
        && state.getActiveMs() < startMs + durationMs
        && state.groups.stream().allMatch(group -> Candidates.hasCorrectQuorum(state, group));
  }

  /** Rounds start again, and each domain gets at least half a timeout to reach the new epoch. */
  void startEpoch() {
    state
        .progress
        .clearRoundSamples()
        .clearHighestRound()
        .clearFirstResumedRound()
        .clearFirstUpgradedRound();
    long graceEndMs = state.getActiveMs() + timeouts.suspicionMs / 2;
    state.domains.forEach(
        domain -> domain.setGraceEndMs(Math.max(domain.getGraceEndMs(), graceEndMs)));
  }

  /**
   * A domain whose late blocks still arrive may be catching up, and may lag by a second timeout.
   */
  private long computeSilenceDeadlineMs(DomainRecord.Builder domain) {
    long aliveMs =
        Math.clamp(
            domain.getLastBlockMs(),
            domain.getLastHeardMs(),
            domain.getLastHeardMs() + timeouts.suspicionMs);
    return Math.max(aliveMs + timeouts.suspicionMs, domain.getGraceEndMs());
  }

  /**
   * The first commits after a stall have the log time of its start, so the gap that starts the
   * grace period follows a report from {@code block} by a few commits.
   */
  private void delayConviction(DomainBlock block, HostRecord.Builder host) {
    long delayMs =
        Math.max(
            timeouts.maxLagMs,
            (Restarts.LOG_TIME_LAG_COMMITS + 1L)
                * state.cluster.getParameters().getIdleRoundIntervalMs());
    if (state.isEnabled(ProtocolFeature.DELAYED_HOST_CONVICTIONS)
        && block.timestampMs() - timeouts.maxLagMs > state.getLogTimeMs()) {
      host.setGraceEndMs(Math.max(host.getGraceEndMs(), state.getActiveMs() + delayMs));
    }
  }

  private void convictSilentHosts(List<Integer> hosts, Cause cause) {
    purgatory.convictHosts(
        hosts.stream()
            .filter(host -> !state.hosts.get(host).getDraining() || state.hostLoads[host] > 0)
            .toList(),
        cause);
  }

  private boolean isAfterStall(DomainBlock block) {
    return block.round() >= state.progress.getFirstResumedRound();
  }

  private void recordHostHeard(HostRecord.Builder host) {
    host.setGraceEndMs(shortenGrace(host.getGraceEndMs()));
  }

  /** One timeout remains, so that items which fell due during the grace period can be answered. */
  private long shortenGrace(long graceEndMs) {
    return Math.min(graceEndMs, state.getActiveMs() + timeouts.suspicionMs);
  }
}
