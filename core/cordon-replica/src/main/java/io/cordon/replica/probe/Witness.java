package io.cordon.replica.probe;

import io.cordon.protocol.Complaint;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Group;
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

  private final ProbeContext context;
  private final Consumer<OrderQuery> querySender;
  private final LongConsumer complaintSender;
  private final ProbeClock clock;

  private final LatenessPolicy policy;
  private final WitnessBudget budget;
  private final AnswerValidator validator;
  private final LongConsumer latenessCounter;
  private final LongConsumer complaintCounter;
  private final Map<Integer, ObjectWitness> objects = new TreeMap<>();

  /** By replica id, when a complaint was submitted that the log does not show yet. */
  private final Map<Long, ProbeClock.Instant> submittedComplaints = new HashMap<>();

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
    int object = request.getObject();
    if (context.host().cluster().isKnownObject(object)
        && budget.hasCredit(host)
        && request.getBatchesList().stream()
            .allMatch(batch -> Probe.getDigest(batch).size() == Digests.DIGEST_BYTES)
        && Views.isPlacedOn(context.clusterState().getGroup(object), host)
        && context.getRoster().isActiveHost(context.host().host())
        && WitnessSelection.isWitness(context.clusterState(), context.host().host(), object)
        && budget.tryChargeRequest(host, request)) {
      objects.computeIfAbsent(object, this::createObjectWitness).acceptRequest(host, request);
    }
  }

  /** Takes an untrusted answer of {@code host}. */
  public void acceptAnswer(int host, Answer answer) {
    if (!(objects.get(answer.getObject()) instanceof ObjectWitness witness)) {
      return;
    }
    Group group = context.clusterState().getGroup(answer.getObject());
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
        member -> policy.recordProgress(object, member.getDomain()));
  }

  private void chargeLateness(int object, LateMember late, long lateMs, long activeTimeMs) {
    MemberStatus status = late.status();
    Member member = status.getMember();
    latenessCounter.accept(1);
    context.requesterBudget().setLate(object, true);
    // Answers wait in a saturated witness's queues, so it relies on what the log shows.
    if (context.isSaturated() && !status.getStoppedVoting()) {
      return;
    }
    int domain = member.getDomain();
    if (status.getDomainLagging()) {
      policy.recordProgress(object, domain);
    }
    boolean exceeded = policy.addSilence(object, domain, lateMs, activeTimeMs);
    if (!context.isSaturated()) {
      exceeded |= policy.addLateness(object, domain, late.overdueMs(), lateMs, activeTimeMs);
    }
    if (policy.isSilent(object, domain)) {
      context.requesterBudget().recordSilence(object, domain, context.getNowMs());
    }
    boolean slow = !policy.isWithholding(object, domain);
    if (exceeded
        && (!status.getComplained() || (status.getComplainedAsSlow() && !slow))
        && submittedComplaints.putIfAbsent(member.getReplicaId(), clock.getNow()) == null) {
      policy.recordComplaint(object, member, activeTimeMs);
      complaintCounter.accept(1);
      complaintSender.accept(new Complaint(member.getReplicaId(), slow).encodeComplaint());
    }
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
