package io.cordon.consensus.validator;

import com.google.protobuf.ByteString;
import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.log.EpochLog;
import io.cordon.consensus.log.LocalLog;
import io.cordon.consensus.paxos.Election;
import io.cordon.consensus.proto.ColdStartAnswer;
import io.cordon.consensus.proto.ColdStartQuery;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.Proposal;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import io.cordon.protocol.runtime.HostContext;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the round at which a domain resumes when no recovered majority of its standbys knows its
 * last block.
 *
 * <p>That block, of round r, had Q parents, whose authors have a quorum round of at least r - 2.
 * Any Q other domains include f + 1 of them, so a correct one, and no forgotten block is more than
 * two rounds above the highest answer. While nothing shows lost state Q - 1 answers suffice,
 * because the log may need this domain; an undetected rollback counts toward f. An answer counts
 * only when the local log has reached it, so a false one cannot keep the domain out.
 *
 * <p>The operator can let a domain with lost state resume a log that waits for it. The domain then
 * continues above the last of its blocks that any other domain reports, which is safe only if all
 * of them tell the truth.
 */
public final class ColdStart {
  private static final int QUERY_INTERVAL_MS = 100;
  private static final int MIN_STALL_MS = 250;

  private final HostContext context;
  private final LocalLog log;
  private final Peers peers;
  private final Election.Result election;
  private final Map<Integer, Progress> answers = new TreeMap<>();

  private record Report(Progress progress, BlockHeader latestHeader) {}

  /** Each domain's latest answer, including those of domains with lost state. */
  private final Map<Integer, Report> reports = new TreeMap<>();

  private final boolean resumePermitted;

  /** The highest position among the first sufficient set of answers that the log has reached. */
  private @Nullable Progress highestAnswer;

  private int countedAnswerCount;

  private long answeredMs;
  private long queryTimeMs;
  private boolean laterBlockSeen;

  ColdStart(
      HostContext context,
      LocalLog log,
      Peers peers,
      Election.Result election,
      boolean resumePermitted) {
    this.resumePermitted = resumePermitted;
    this.context = context;
    this.log = log;
    this.peers = peers;
    this.election = election;
    this.queryTimeMs = context.environment().getMonotonicTimeMs() - QUERY_INTERVAL_MS;
  }

  void sendQueries() {
    long nowMs = context.environment().getMonotonicTimeMs();
    if ((resumePermitted || !hasEnoughAnswers()) && nowMs - queryTimeMs >= QUERY_INTERVAL_MS) {
      queryTimeMs = nowMs;
      peers.sendToValidators(
          ConsensusMessage.newBuilder()
              .setColdStartQuery(ColdStartQuery.newBuilder().setNonce(election.ballot())));
    }
  }

  public void onAnswer(int domain, Progress progress, ColdStartAnswer answer)
      throws InvalidMessageException {
    if (answer.getNonce() != election.ballot() || domain == context.domain()) {
      return;
    }
    SignedBlockHeader signed = answer.getLatestHeader();
    BlockHeader header = signed.getHeader();
    if (!laterBlockSeen && isAboveDisk(header.getEpoch(), header.getRound())) {
      Roster roster = log.getChain().getRoster();
      // The keys of a readmitted domain's removed hosts are in hostile hands.
      if (!roster.isActiveHost(signed.getHost())) {
        return;
      }
      if (roster.getDomainOf(signed.getHost()) != context.domain()) {
        throw new InvalidMessageException("reported block is of host %d", signed.getHost());
      }
      ByteString id = MessageDigests.hashBlockHeader(header);
      context
          .cluster()
          .verifyHostSignature(roster, signed.getHost(), Purpose.BLOCK, id, signed.getSignature());
      laterBlockSeen = true;
    }
    reports.put(domain, new Report(progress, header));
    if (!answer.getStateLost()) {
      answers.merge(domain, progress, this::selectAnswer);
    }
  }

  /**
   * Each answer to this ballot is a valid bound. An earlier one can name a round that was only in
   * memory, and that a crash has lost.
   */
  private Progress selectAnswer(Progress earlier, Progress later) {
    return !isReached(earlier) && (isReached(later) || Peers.isAhead(earlier, later, 0))
        ? later
        : earlier;
  }

  private boolean isReached(Progress answer) {
    return log.getCurrent().committer.getTimelines().containsId(answer.getTimelineId())
        && !Peers.isAhead(answer, log.getProgress(), 0);
  }

  /** Returns the first proposal of the ballot, or null while the domain must wait. */
  Proposal.@Nullable Builder tryFinish() {
    Progress highest = findHighestAnswer();
    Progress own = log.getProgress();
    Proposal stored = election.latest();
    if (stored.getEpoch() > own.getEpoch()) {
      return null;
    }
    if (resumePermitted && isLogWaiting() && countReachedReports() == countOtherDomains()) {
      return stored.toBuilder();
    }
    if (highest == null) {
      return null;
    }
    long lastRound = (highest.getEpoch() == own.getEpoch() ? highest.getQuorumRound() : 0) + 2;
    if (stored.getEpoch() == own.getEpoch()) {
      lastRound = Math.max(lastRound, stored.getRound());
    }
    if (own.getQuorumRound() >= lastRound) {
      return Proposal.newBuilder().setEpoch(own.getEpoch()).setRound(lastRound);
    }
    return isLogWaiting() && !isStateLost() ? stored.toBuilder() : null;
  }

  /** Returns whether the domain is known to have signed blocks that its disks do not show. */
  boolean isStateLost() {
    EpochLog current = log.getCurrent();
    return !election.disksIntact()
        || laterBlockSeen
        || isAboveDisk(current.getEpoch(), current.dag.getLatestRound(context.domain()));
  }

  public String describeWait() {
    if (isStateLost()) {
      return resumePermitted
          ? "cold start: resuming after lost state needs the blocks of all %d other domains, and has those of %d"
              .formatted(countOtherDomains(), countReachedReports())
          : "cold start: this domain has lost state and can rejoin only a log that runs without it; %d other domains report intact state, %d are needed; see --resume-after-state-loss"
              .formatted(answers.size(), countRequiredAnswers());
    }
    return hasEnoughAnswers()
        ? "cold start: waiting for the log to advance or stall"
        : "cold start: %d other domains have answered, %d are needed"
            .formatted(answers.size(), countRequiredAnswers());
  }

  private int countRequiredAnswers() {
    return log.getChain().getRoster().getQuorum() - (isStateLost() ? 0 : 1);
  }

  private boolean hasEnoughAnswers() {
    return highestAnswer != null && countedAnswerCount >= countRequiredAnswers();
  }

  private int countOtherDomains() {
    return log.getChain().getRoster().getActiveDomains().size() - 1;
  }

  /**
   * Counts the domains whose position, and whose last block of this domain, the log has reached.
   */
  private int countReachedReports() {
    EpochLog current = log.getCurrent();
    long ownRound =
        Math.max(current.dag.getLatestRound(context.domain()), current.dag.getGarbageRound());
    int reachedCount = 0;
    for (int domain : log.getChain().getRoster().getActiveDomains()) {
      Report report = reports.get(domain);
      if (report != null
          && !Peers.hasMore(report.progress(), log.getProgress())
          && (report.latestHeader().getEpoch() != current.getEpoch()
              || report.latestHeader().getRound() <= ownRound)) {
        reachedCount++;
      }
    }
    return reachedCount;
  }

  private @Nullable Progress findHighestAnswer() {
    if (hasEnoughAnswers()) {
      return highestAnswer;
    }
    Roster roster = log.getChain().getRoster();
    int answerCount = 0;
    Progress highest = Progress.getDefaultInstance();
    for (Map.Entry<Integer, Progress> answer : answers.entrySet()) {
      if (roster.isActiveDomain(answer.getKey()) && isReached(answer.getValue())) {
        answerCount++;
        highest = Peers.isAhead(answer.getValue(), highest, 0) ? answer.getValue() : highest;
      }
    }
    if (answerCount < countRequiredAnswers()) {
      return null;
    }
    highestAnswer = highest;
    countedAnswerCount = answerCount;
    answeredMs = context.environment().getMonotonicTimeMs();
    return highestAnswer;
  }

  private boolean isLogWaiting() {
    long stallMs =
        Math.max(MIN_STALL_MS, 2L * context.cluster().getParameters().getIdleRoundIntervalMs());
    return log.getProgressAgeMs() >= stallMs
        && context.environment().getMonotonicTimeMs() - answeredMs >= stallMs
        && log.getClock().hasCountedDowntime()
        && !peers.isBehindByRounds(0);
  }

  private boolean isAboveDisk(long epoch, long round) {
    Proposal stored = election.latest();
    return round > 0
        && (epoch == stored.getEpoch() ? round > stored.getRound() : epoch > stored.getEpoch());
  }
}
