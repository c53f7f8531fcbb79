package io.cordon.replica.probe;

import io.cordon.protocol.Complaint;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MemberStatus;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.ShardStatus;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.replica.probe.ShardWitness.Delay;
import io.cordon.replica.probe.ShardWitness.LateMember;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.ProbeRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks accusations against members first hand, and complains in the log about those that stay
 * late. While it has a probe, it polls its validator, and acts only on the answers.
 */
public final class Witness {
  private static final long POLL_INTERVAL_MS = 100;
  private static final long QUERY_TIMEOUT_MS = 500;

  private final ProbeContext context;
  private final Consumer<OrderQuery> querySender;
  private final LongConsumer complaintSender;
  private final IntFunction<@Nullable ProbedCopy> holderFinder;
  private final ProbeClock clock;

  private final LatenessPolicy policy;
  private final WitnessBudget budget;
  private final AnswerValidator validator;
  private final LongConsumer latenessCounter;
  private final LongConsumer complaintCounter;
  private final Map<Integer, ShardWitness> shards = new TreeMap<>();

  /**
   * By {@link Complaint#replicaId}, when a complaint was submitted that may still be in transit.
   */
  private final Map<Long, ProbeClock.Instant> submittedComplaints = new HashMap<>();

  private long querySequence;
  private long queriedCommitIndex;
  private long nextQueryMs = Long.MIN_VALUE;

  /**
   * From then on, the first request that can lead to a substitution does not wait for the next
   * poll.
   */
  private long nextEarlyQueryMs = Long.MIN_VALUE;

  /**
   * @param complaintSender submits an encoded {@link Complaint} to the log
   * @param holderFinder gives this host's member or complete learner of a shard, or null
   */
  public Witness(
      ProbeContext context,
      Consumer<OrderQuery> querySender,
      LongConsumer complaintSender,
      IntFunction<@Nullable ProbedCopy> holderFinder) {
    this.holderFinder = holderFinder;
    this.context = context;
    this.querySender = querySender;
    this.complaintSender = complaintSender;
    clock = new ProbeClock(context.host().cluster().getParameters());
    policy = new LatenessPolicy(context.host().cluster().getParameters().getSuspicionTimeoutMs());
    budget = new WitnessBudget(context);
    validator = new AnswerValidator(context);
    Metrics metrics = context.host().environment().getMetrics();
    latenessCounter =
        metrics.registerCounter("witness_late_polls", "Polls at which a probed member was late");
    complaintCounter = metrics.registerCounter("witness_complaints", "Complaints submitted");
  }

  public void start() {
    context
        .host()
        .environment()
        .scheduleRepeating(
            POLL_INTERVAL_MS,
            () -> {
              policy.refillAbsentDomains(context.clusterState());
              sendQuery();
            });
  }

  /** Takes an untrusted request of {@code host}. */
  public void acceptRequest(int host, ProbeRequest request) {
    int shard = request.getShard();
    if (context.clusterState().isKnownShard(shard)
        && budget.hasCredit(host)
        && request.getBatchesList().stream()
            .allMatch(batch -> Probe.getDigest(batch).size() == Digests.DIGEST_BYTES)
        && Views.isPlacedOn(context.clusterState().getGroup(shard), host)
        && context.getRoster().isActiveHost(context.host().host())
        && WitnessSelection.isWitness(context.clusterState(), context.host().host(), shard)
        && budget.tryChargeRequest(host, request)) {
      ShardWitness witness = shards.computeIfAbsent(shard, this::createShardWitness);
      boolean wasActive = witness.isActive();
      witness.acceptRequest(host, request);
      if (!wasActive && hasLearner(shard) && context.getNowMs() >= nextEarlyQueryMs) {
        nextEarlyQueryMs = context.getNowMs() + QUERY_TIMEOUT_MS;
        sendQuery();
      }
    }
  }

  /** Takes an untrusted answer of {@code host}. */
  public void acceptAnswer(int host, Answer answer) {
    if (!(shards.get(answer.getShard()) instanceof ShardWitness witness)) {
      return;
    }
    Group group = context.clusterState().getGroup(answer.getShard());
    if (Views.findByHost(group.getView().getMembersList(), host) instanceof Member accused) {
      witness.acceptStopReason(accused, answer.getStopReason());
      witness.acceptAnswer(accused, answer);
    } else if (Views.findByHost(group.getCandidatesList(), host) instanceof Member learner) {
      witness.acceptStopReason(learner, answer.getStopReason());
    }
  }

  /** Takes the validator's answer to a query. */
  public void applyStatus(OrderStatus status) {
    if (status.getSequence() != querySequence) {
      return;
    }
    querySequence++;
    nextQueryMs = Long.MIN_VALUE;
    long elapsedMs = clock.advanceTo(status, context.isStarved());
    for (ShardStatus shardStatus : status.getShardsList()) {
      if (shards.get(shardStatus.getShard()) instanceof ShardWitness witness) {
        witness
            .applyStatus(shardStatus)
            .forEach(
                member ->
                    chargeLateness(
                        shardStatus.getShard(), member, elapsedMs, status.getActiveTimeMs()));
      }
    }
    submittedComplaints.values().removeIf(clock::isRecordLate);
  }

  private ShardWitness createShardWitness(int shard) {
    return new ShardWitness(
        shard,
        context,
        clock,
        budget,
        validator,
        height ->
            hasLearner(shard) && holderFinder.apply(shard) instanceof ProbedCopy holder
                ? holder.findBatch(height)
                : null,
        member -> policy.recordProgress(shard, member.getDomain()));
  }

  private void chargeLateness(int shard, LateMember late, long lateMs, long activeTimeMs) {
    MemberStatus status = late.status();
    Member member = status.getMember();
    if (late.overdueMs() > 0) {
      latenessCounter.accept(1);
      context.requesterBudget().setLate(shard, true);
    }
    // Answers wait in a saturated witness's queues, so it relies on what the log shows.
    if (context.isSaturated() && !status.getStoppedVoting()) {
      return;
    }
    reportDelay(shard, late, lateMs, activeTimeMs);
    if (late.overdueMs() == 0) {
      return;
    }
    int domain = member.getDomain();
    if (status.getDomainLagging()) {
      policy.recordProgress(shard, domain);
    }
    boolean exceeded = policy.addSilence(shard, domain, lateMs, activeTimeMs);
    if (!context.isSaturated()) {
      exceeded |= policy.addLateness(shard, domain, late.overdueMs(), lateMs, activeTimeMs);
    }
    if (policy.isSilent(shard, domain)) {
      context.requesterBudget().recordSilence(shard, domain, context.getNowMs());
    }
    boolean slow = !policy.isWithholding(shard, domain);
    if (exceeded
        && (!status.getComplained() || (status.getComplainedAsSlow() && !slow))
        && submittedComplaints.putIfAbsent(member.getReplicaId(), clock.getNow()) == null) {
      policy.recordComplaint(shard, member, activeTimeMs);
      complaintCounter.accept(1);
      complaintSender.accept(new Complaint(member.getReplicaId(), slow).encodeComplaint());
    }
  }

  /**
   * A substitution is no sanction and moves no data, so it has no tolerance for a pause. A holder
   * that is behind judges no header, so that a load which slows every holder substitutes none.
   */
  private void reportDelay(int shard, LateMember late, long delayMs, long activeTimeMs) {
    Member member = late.status().getMember();
    if (late.delay() == Delay.NONE
        || (late.delay() == Delay.HEADER
            && holderFinder.apply(shard) instanceof ProbedCopy holder
            && holder.getLagMs() > clock.getHeaderMarginMs())) {
      return;
    }
    if (late.delay() != Delay.REPORT) {
      context.requesterBudget().recordBlocking(shard, context.getNowMs());
    }
    Complaint complaint = Complaint.createAboutBlocking(member.getReplicaId());
    if ((late.delay() != Delay.HEADER
            || policy.addHeaderDelay(shard, member.getDomain(), delayMs, activeTimeMs))
        && hasLearner(shard)
        && submittedComplaints.putIfAbsent(complaint.replicaId(), clock.getNow()) == null) {
      complaintSender.accept(complaint.encodeComplaint());
    }
  }

  private boolean hasLearner(int shard) {
    return context.clusterState().getGroup(shard).getCompleteLearnersCount() > 0;
  }

  /** Only a new commit advances the clock or shows a vote. */
  private void sendQuery() {
    if (shards.isEmpty() || context.clusterState().getCommitIndex() == queriedCommitIndex) {
      return;
    }
    List<ShardWitness> active =
        shards.values().stream()
            .filter(ShardWitness::isActive)
            .collect(Collectors.toCollection(ArrayList::new));
    if (active.isEmpty() || context.getNowMs() < nextQueryMs) {
      return;
    }
    // The first shards of a status get the requesters' budgets.
    Collections.shuffle(active, context.host().environment().getRandom());
    OrderQuery.Builder query = OrderQuery.newBuilder().setSequence(++querySequence);
    active.forEach(witness -> query.addShards(witness.createQuery()));
    queriedCommitIndex = context.clusterState().getCommitIndex();
    nextQueryMs = context.getNowMs() + QUERY_TIMEOUT_MS;
    querySender.accept(query.build());
  }
}
