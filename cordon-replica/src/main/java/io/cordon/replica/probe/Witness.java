package io.cordon.replica.probe;

import io.cordon.protocol.Complaint;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MemberStatus;
import io.cordon.protocol.proto.ObjectStatus;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.replica.probe.ObjectWitness.LateMember;
import io.cordon.replica.proto.Answer;
import io.cordon.replica.proto.ProbeRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Checks accusations against members first hand, and complains in the log about those that stay
 * late. While it has a probe, it polls its validator, and acts only on the answers.
 */
public final class Witness {
  private static final long POLL_INTERVAL_MS = 100;
  private static final long QUERY_TIMEOUT_MS = 500;

  /** A host that is 80% busy works off a pause in four times its duration. */
  private static final int CATCH_UP_FACTOR = 4;

  private final ProbeContext context;
  private final Consumer<OrderQuery> querySender;
  private final LongConsumer complaintSender;
  private final ProbeClock clock;

  /** Its tolerated level depends on the member's oldest item: see {@link #getToleranceMs}. */
  private final LatenessBuckets shortTermBuckets;

  /** Holds about ten pauses of half the suspicion timeout, and not periodic ones. */
  private final LatenessBuckets longTermBuckets;

  /**
   * As {@link #shortTermBuckets}, but emptied by each item that the member supplies, however late,
   * and while its domain lags in the log. A host that works off a backlog does not fill it.
   */
  private final LatenessBuckets withholdingBuckets;

  private final WitnessBudget budget;
  private final AnswerValidator validator;
  private final LongConsumer latenessCounter;
  private final LongConsumer complaintCounter;
  private final Map<Integer, ObjectWitness> objects = new TreeMap<>();

  /** By replica id, when a complaint was submitted that the log does not show yet. */
  private final Map<Long, ProbeClock.Instant> submittedComplaints = new HashMap<>();

  /**
   * By object, the active time until which a complaint has used up most of the tolerated pause.
   * Otherwise members could withhold in turn, each for a whole pause.
   */
  private final Map<Integer, Long> outageEndMsByObject = new HashMap<>();

  private final long suspicionMs;
  private long querySequence;
  private long queriedCommitIndex;
  private long nextQueryMs = Long.MIN_VALUE;

  /** {@code complaintSender} submits an encoded {@link Complaint} to the log. */
  public Witness(
      ProbeContext context, Consumer<OrderQuery> querySender, LongConsumer complaintSender) {
    this.context = context;
    this.querySender = querySender;
    this.complaintSender = complaintSender;
    clock = new ProbeClock(context.host().cluster().getParameters());
    suspicionMs = context.host().cluster().getParameters().getSuspicionTimeoutMs();
    shortTermBuckets =
        new LatenessBuckets(getToleranceMs(/* overdueMs= */ 0), /* leakDivisor= */ 4);
    longTermBuckets = new LatenessBuckets(suspicionMs * 4, /* leakDivisor= */ 64);
    withholdingBuckets = new LatenessBuckets(suspicionMs * 3 / 4, /* leakDivisor= */ 4);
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
              longTermBuckets.refillAbsentDomains(context.clusterState());
              sendQuery();
            });
  }

  /** Takes an untrusted request of {@code host}. */
  public void acceptRequest(int host, ProbeRequest request) {
    int object = request.getObject();
    if (context.host().cluster().isKnownObject(object)
        && budget.hasCredit(host)
        && request.getBatchesCount() <= Probe.MAX_NEW_VOTES
        && request.getBatchesList().stream()
            .allMatch(batch -> Probe.getDigest(batch).size() == Digests.DIGEST_BYTES)
        && request.getMissingHeadersCount() <= Limits.MAX_REPLICA_COUNT
        && request.getUnreportedReplicaIdsCount() <= Limits.MAX_REPLICA_COUNT
        && Views.isPlacedOn(context.clusterState().getGroup(object), host)
        && context.getRoster().isActiveHost(context.host().host())
        && WitnessSelection.selectWitness(context.clusterState(), context.host().domain(), object)
            == context.host().host()) {
      objects.computeIfAbsent(object, this::createObjectWitness).acceptRequest(host, request);
    }
  }

  /** Takes an untrusted answer of {@code host}. */
  public void acceptAnswer(int host, Answer answer) {
    if (objects.get(answer.getObject()) instanceof ObjectWitness witness
        && Views.findByHost(
                context.clusterState().getGroup(answer.getObject()).getView().getMembersList(),
                host)
            instanceof Member accused) {
      witness.acceptAnswer(accused, answer);
    }
  }

  /** Takes the validator's answer to a query. */
  public void applyStatus(OrderStatus status) {
    if (status.getSequence() != querySequence) {
      return;
    }
    querySequence++;
    nextQueryMs = Long.MIN_VALUE;
    long elapsedMs = clock.advanceTo(status, context.isSaturated());
    for (ObjectStatus objectStatus : status.getObjectsList()) {
      if (objects.get(objectStatus.getObject()) instanceof ObjectWitness witness) {
        witness
            .applyStatus(objectStatus)
            .forEach(
                member ->
                    chargeLateness(
                        objectStatus.getObject(), member, elapsedMs, status.getActiveTimeMs()));
      }
    }
    submittedComplaints.values().removeIf(clock::isRecordLate);
  }

  private ObjectWitness createObjectWitness(int object) {
    return new ObjectWitness(
        object,
        context,
        clock,
        budget,
        validator,
        member -> withholdingBuckets.emptyBucket(object, member.getDomain()));
  }

  private void chargeLateness(int object, LateMember late, long lateMs, long activeTimeMs) {
    MemberStatus status = late.status();
    Member member = status.getMember();
    latenessCounter.accept(1);
    context.requesterBudget().setLate(object, true);
    boolean full =
        chargeBuckets(object, member.getDomain(), late.overdueMs(), lateMs, activeTimeMs);
    if (status.getDomainLagging()) {
      withholdingBuckets.emptyBucket(object, member.getDomain());
    }
    boolean slow =
        !withholdingBuckets.addLateness(object, member.getDomain(), lateMs, activeTimeMs);
    if ((full || !slow)
        && (!status.getComplained() || (status.getComplainedAsSlow() && !slow))
        && submittedComplaints.putIfAbsent(member.getReplicaId(), clock.getNow()) == null) {
      // The domain gets no free pause when it returns to the group.
      longTermBuckets.fillBucket(object, member, activeTimeMs);
      outageEndMsByObject.put(object, activeTimeMs + suspicionMs * 3 / 2);
      complaintCounter.accept(1);
      complaintSender.accept(new Complaint(member.getReplicaId(), slow).encodeComplaint());
    }
  }

  /** Returns whether the member's short-term or long-term lateness exceeds the tolerance. */
  private boolean chargeBuckets(
      int object, int domain, long overdueMs, long lateMs, long activeTimeMs) {
    shortTermBuckets.addLateness(object, domain, lateMs, activeTimeMs);
    long toleranceMs =
        activeTimeMs < outageEndMsByObject.getOrDefault(object, 0L)
            ? suspicionMs / 4
            : getToleranceMs(overdueMs);
    return longTermBuckets.addLateness(object, domain, lateMs, activeTimeMs)
        || shortTermBuckets.getLatenessMs(object, domain) >= toleranceMs;
  }

  /**
   * Returns for how long a member may be late whose oldest item is {@code overdueMs} overdue. One
   * that answers nothing gets one pause. One that works off a backlog keeps its oldest item recent,
   * so that requests still get receipts, and gets longer.
   */
  private long getToleranceMs(long overdueMs) {
    long pauseMs = suspicionMs * 3 / 4;
    return pauseMs + CATCH_UP_FACTOR * Math.max(0, pauseMs - overdueMs);
  }

  /** Only a new commit advances the clock or shows a vote. */
  private void sendQuery() {
    if (objects.isEmpty() || context.clusterState().getCommitIndex() == queriedCommitIndex) {
      return;
    }
    List<ObjectWitness> active =
        objects.values().stream()
            .filter(ObjectWitness::isActive)
            .collect(Collectors.toCollection(ArrayList::new));
    if (active.isEmpty() || context.getNowMs() < nextQueryMs) {
      return;
    }
    // The first objects of a status get the requesters' budgets.
    Collections.shuffle(active, context.host().environment().getRandom());
    OrderQuery.Builder query = OrderQuery.newBuilder().setSequence(++querySequence);
    active.forEach(witness -> query.addObjects(witness.createQuery()));
    queriedCommitIndex = context.clusterState().getCommitIndex();
    nextQueryMs = context.getNowMs() + QUERY_TIMEOUT_MS;
    querySender.accept(query.build());
  }
}
