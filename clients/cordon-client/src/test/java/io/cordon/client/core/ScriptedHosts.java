package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientOptions;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.AuditResult;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.HeaderReference;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Refusal;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.RequestTags;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultStatus;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ClientCore} in simulated time against hosts whose behaviour a test sets. */
final class ScriptedHosts implements ClientEnvironment {
  static final long LATENCY_MS = 100;
  static final ByteString PAYLOAD = ByteString.copyFromUtf8("result");

  /** A reply after a delay. A null message is a connection failure. */
  record Reply(long delayMs, ManagerMessage.@Nullable Builder message) {}

  record Completion(Outcome outcome, long latencyMs) {}

  final TestCluster cluster;
  final ScriptedAuthority authority;
  final Scheduler scheduler = new Scheduler();
  final LogTimeEstimator logTime =
      new LogTimeEstimator(scheduler::getWallTimeMs, scheduler::getTimeMs);
  final ClientCore core;

  /** By host. A function returns null for silence; an absent host is correct. */
  final Map<Integer, Function<Request, @Nullable Reply>> requestBehaviors = new HashMap<>();

  final Map<Integer, Supplier<@Nullable CertifiedState>> stateBehaviors = new HashMap<>();
  final Map<Integer, Function<List<ByteString>, @Nullable Reply>> auditBehaviors = new HashMap<>();
  final List<Integer> auditedHosts = new ArrayList<>();
  final List<Integer> requestHosts = new ArrayList<>();
  final List<VerifiedState> verifiedStates = new ArrayList<>();
  final List<Receipt> samples = new ArrayList<>();
  final List<Long> sampleProcessIds = new ArrayList<>();
  final List<Completion> completions = new ArrayList<>();
  final List<Integer> sessionKeyHosts = new ArrayList<>();
  RequestTags lastTags = RequestTags.getDefaultInstance();
  Admission lastAdmission = Admission.ADMISSION_DEFAULT;
  ByteString sessionId = ByteString.EMPTY;
  Consumer<RuntimeException> failureHandler = ClientEnvironment.super::reportFailure;
  @Nullable VerifiedState sharedState;
  int stateQueryCount;
  int pingCount;
  int auditedHeaderCount;
  long deadlineMs;
  long computeDelayMs;

  /** What every reply reports. */
  int shardRequestsPerSecond;

  /** How long a state occupies the link that all replies share. */
  long stateTransferMs;

  private long linkIdleTimeMs;
  private final RandomGenerator random;
  private long requestCount;

  ScriptedHosts(int objectCount, long seed) {
    this(objectCount, /* shardCount= */ objectCount, seed);
  }

  ScriptedHosts(int objectCount, int shardCount, long seed) {
    cluster =
        TestCluster.newBuilder()
            .setDomains(13, 1)
            .setObjects(objectCount, 7)
            .setShardCount(shardCount)
            .build();
    authority = new ScriptedAuthority(cluster);
    random = new SplittableRandom(seed);
    core = new ClientCore(cluster.getIdentity(), new ClientOptions(1, 50_000), this);
    scheduler.scheduleMs(0, core::start);
  }

  static Reply createRefusal(RefusalReason reason) {
    return new Reply(
        1, ManagerMessage.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason)));
  }

  static Reply createAuditReply(AuditResult.Builder result) {
    return new Reply(1, ManagerMessage.newBuilder().setAuditResult(result));
  }

  Reply createReceiptReply(Request request, long delayMs) {
    return createReply(request, ResultStatus.RESULT_STATUS_EXECUTED, PAYLOAD, delayMs);
  }

  Reply createStatusReply(Request request, ResultStatus status) {
    return createReply(request, status, ByteString.EMPTY, /* delayMs= */ 1);
  }

  private Reply createReply(
      Request request, ResultStatus status, ByteString payload, long delayMs) {
    View view = authority.getViewOfObject(request.getObject());
    return signReply(
        authority.createReceipt(request, status, payload, view, List.of()).getResult(),
        view,
        delayMs);
  }

  /** A quorum is f + 1 domains here, so a host outside the view endorses the receipt. */
  Reply signReply(Result result, View view, long delayMs) {
    int quorum = Views.getQuorum(view);
    int endorser =
        IntStream.range(0, 13)
            .filter(host -> Views.findByHost(view.getMembersList(), host) == null)
            .findFirst()
            .orElseThrow();
    List<Member> signers = new ArrayList<>(view.getMembersList().subList(0, quorum));
    signers.add(Member.newBuilder().setHost(endorser).setReplicaId(Long.MAX_VALUE).build());
    Receipt.Builder receipt = authority.signResult(result, view, signers).toBuilder();
    receipt.addEndorsements(receipt.getSignatures(quorum)).removeSignatures(quorum);
    return new Reply(delayMs, ManagerMessage.newBuilder().setReceipt(receipt));
  }

  void setAllBehaviors(Function<Request, @Nullable Reply> behavior) {
    IntStream.range(0, 13).forEach(host -> requestBehaviors.put(host, behavior));
  }

  void submitRequest(int object) {
    long startMs = getMonotonicTimeMs();
    Request request =
        Request.newBuilder()
            .setDeadlineMs(deadlineMs)
            .setObject(object)
            .setSessionId(sessionId)
            .setRequestId(Digests.encodeLong(requestCount++))
            .build();
    core.submitRequest(
        SignedRequest.newBuilder().setRequest(request).build(),
        5_000,
        outcome -> completions.add(new Completion(outcome, getMonotonicTimeMs() - startMs)));
  }

  /** Runs one request to object 0 until it completes. */
  Completion runRequest() {
    int previousCount = completions.size();
    submitRequest(0);
    assertThat(scheduler.runUntil(() -> completions.size() > previousCount, 6_000)).isTrue();
    return completions.getLast();
  }

  /** Sends open-loop load to random objects and waits for every outcome. */
  void runLoad(int requestsPerMs, long durationMs) {
    completions.clear();
    requestHosts.clear();
    for (long ms = 0; ms < durationMs; ms++) {
      for (int i = 0; i < requestsPerMs; i++) {
        submitRequest(random.nextInt(cluster.getIdentity().getObjectCount()));
      }
      scheduler.runForMs(1);
    }
    assertThat(scheduler.runUntil(() -> completions.size() == requestsPerMs * durationMs, 6_000))
        .isTrue();
  }

  long getP99Ms() {
    return completions.stream()
        .mapToLong(Completion::latencyMs)
        .sorted()
        .toArray()[completions.size() * 99 / 100];
  }

  @Override
  public void send(int host, Host endpoint, ByteString bytes) {
    ClientMessage message = Messages.parseTrusted(ClientMessage.parser(), bytes);
    Reply reply = null;
    if (message.hasRequest()) {
      requestHosts.add(host);
      lastTags = message.getTags();
      lastAdmission = message.getAdmission();
      reply =
          requestBehaviors
              .getOrDefault(host, request -> createReceiptReply(request, LATENCY_MS))
              .apply(message.getRequest().getRequest());
    } else if (message.hasSessionKey()) {
      sessionKeyHosts.add(host);
    } else if (message.hasStateQuery()) {
      stateQueryCount++;
      CertifiedState state =
          stateBehaviors.getOrDefault(host, () -> authority.certifyState(getWallTimeMs())).get();
      reply = state == null ? null : new Reply(1, ManagerMessage.newBuilder().setState(state));
    } else if (message.hasReceiptAudit()) {
      if (message.getReceiptAudit().getHeadersCount() == 0) {
        pingCount++;
      } else {
        auditedHosts.add(host);
      }
      List<ByteString> digests =
          message.getReceiptAudit().getHeadersList().stream()
              .map(HeaderReference::getHeaderDigest)
              .toList();
      auditedHeaderCount += digests.size();
      reply =
          auditBehaviors
              .getOrDefault(
                  host,
                  all ->
                      createAuditReply(
                          AuditResult.newBuilder()
                              .setEpoch(authority.getEpoch())
                              .setLogTimeMs(getWallTimeMs())
                              .addAllConfirmedDigests(all)))
              .apply(digests);
    } else {
      samples.add(message.getReceiptSample());
      sampleProcessIds.add(message.getSampleProcessId());
    }
    if (reply != null) {
      ManagerMessage.Builder answer = reply.message();
      long nowMs = getMonotonicTimeMs();
      linkIdleTimeMs =
          Math.max(linkIdleTimeMs, nowMs) + (message.hasStateQuery() ? stateTransferMs : 0);
      schedule(
          linkIdleTimeMs - nowMs + reply.delayMs(),
          answer == null
              ? () -> core.onConnectionFailure(host)
              : () ->
                  core.onMessage(
                      host,
                      answer
                          .setCallId(message.getCallId())
                          .setShardRequestsPerSecond(shardRequestsPerSecond)
                          .build()
                          .toByteString()));
    }
  }

  @Override
  public LogTimeEstimator getLogTimeEstimator() {
    return logTime;
  }

  @Override
  public @Nullable VerifiedState findSharedState() {
    return sharedState;
  }

  @Override
  public void shareState(VerifiedState state) {
    sharedState = state;
    verifiedStates.add(state);
  }

  @Override
  public void reportFailure(RuntimeException failure) {
    failureHandler.accept(failure);
  }

  long getWallTimeMs() {
    return scheduler.getWallTimeMs();
  }

  @Override
  public long getMonotonicTimeMs() {
    return scheduler.getTimeMs();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    scheduler.scheduleMs(delayMs, task);
  }

  @Override
  public <T> void compute(int affinity, Supplier<T> task, Consumer<T> callback) {
    schedule(computeDelayMs, () -> callback.accept(task.get()));
  }
}
