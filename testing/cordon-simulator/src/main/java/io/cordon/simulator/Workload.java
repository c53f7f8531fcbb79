package io.cordon.simulator;

import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.client.Outcome;
import io.cordon.client.RevokedReceipt;
import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionResult;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.simulator.checks.Invariant;
import io.cordon.simulator.checks.OutcomeChecker;
import io.cordon.simulator.faults.RandomChoices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Open-loop load from two clients. It passes every submission and outcome to the checker. */
final class Workload {
  private static final long TIMEOUT_MS = 5_000;
  private static final long DEADLINE_MS = 10_000;
  private static final long RETRY_DELAY_MS = 200;
  static final long MAX_RESUBMISSION_DELAY_MS = 2 * DEADLINE_MS;

  /** The documented default of {@code record_retention_ms}, which a run with clock faults keeps. */
  private static final long RETENTION_MS = Duration.ofDays(365).toMillis();

  /** A load with a shorter mean gap is steady, because idle periods would dominate its rate. */
  private static final long MIN_INTERMITTENT_GAP_US = 30_000;

  /** How one request of the load ended. */
  record Completion(int object, long sendTimeMs, long endTimeMs, boolean certified) {}

  final List<RevokedReceipt> revokedReceipts = new ArrayList<>();

  /** With one client every request has session tags, and otherwise half of them do. */
  boolean usesOneClient;

  private final List<Completion> completions = new ArrayList<>();
  private final TestCluster keys;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RequestGenerator generator;
  private final OutcomeChecker checker;
  private final Trace trace;
  private final List<SimulatedClient> clients;

  /** By prescription id, the log time at which its retention ends. */
  private final Map<String, Long> deletionTimesMs = new TreeMap<>();

  private boolean running;
  private long nextRequestId;
  private int certifiedCount;
  private int failedCount;
  private int pendingReadCount;

  Workload(SimulatedCluster cluster, OutcomeChecker checker, Trace trace) {
    this.keys = cluster.getTestCluster();
    this.scheduler = cluster.getScheduler();
    this.random = cluster.createRandom();
    this.generator = new RequestGenerator(random);
    this.checker = checker;
    this.trace = trace;
    // The second client shares the wall clock of host 0, so clock faults reach it.
    clients =
        List.of(
            new SimulatedClient(cluster, () -> 0),
            new SimulatedClient(cluster, cluster.getHost(0)::getClockSkewMs));
    clients.forEach(client -> client.getCore().getAuditor().setListener(revokedReceipts::add));
    clients.forEach(
        client ->
            client.replyListener =
                (host, reply) -> checker.checkReply(cluster.getHost(host).getDomain(), reply));
    clients.forEach(client -> client.getCore().start());
  }

  void startLoad(int requestsPerSecond) {
    running = true;
    scheduleRequest(1_000_000.0 / requestsPerSecond);
  }

  void stopLoad() {
    running = false;
  }

  /** Reads from {@code object} until it answers. */
  void probeObject(int object) {
    startRead(RequestGenerator.createProbe(object, keys.getIdentity().getObjectCount()), _ -> {});
  }

  /**
   * Reads every prescription whose registration was certified. Each answer is compared with the
   * replay, which has all other certified writes to that prescription. A confirmed jump of log time
   * can end a prescription's retention. It must be found before that time, and not found from then
   * on.
   */
  void readBackWrites() {
    deletionTimesMs.forEach(
        (id, deletionTimeMs) ->
            startRead(
                new PrescriptionRequest.Get(id),
                outcome -> {
                  Status expected =
                      outcome.getResult().getLogTimeMs() < deletionTimeMs
                          ? Status.FOUND
                          : Status.NOT_FOUND;
                  Invariant.WRITES_READ_BACK.checkCondition(
                      decodeStatus(outcome) == expected,
                      "registered prescription %s is %s, expected %s",
                      id,
                      decodeStatus(outcome),
                      expected);
                }));
  }

  /** Omits the writes so far from {@link #readBackWrites}, because operators discard them. */
  void forgetWrites() {
    deletionTimesMs.clear();
  }

  List<Completion> getCompletions() {
    return completions;
  }

  int getPendingReadCount() {
    return pendingReadCount;
  }

  int getCertifiedCount() {
    return certifiedCount;
  }

  int getFailedCount() {
    return failedCount;
  }

  private void scheduleRequest(double meanGapUs) {
    // A rare long gap leaves the objects idle.
    double gapUs =
        random.nextInt(200) == 0 && meanGapUs >= MIN_INTERMITTENT_GAP_US ? 3e6 : 2 * meanGapUs;
    scheduler.scheduleUs(
        (long) random.nextDouble(gapUs),
        () -> {
          if (running) {
            int burstSize = random.nextInt(50) == 0 ? random.nextInt(2, 20) : 1;
            IntStream.range(0, burstSize).forEach(_ -> sendLoadRequest());
            scheduleRequest(meanGapUs);
          }
        });
  }

  private void sendLoadRequest() {
    PrescriptionRequest operation = generator.drawRequest();
    SignedRequest request = signRequest(operation);
    boolean duplicated = random.nextInt(10) == 0;
    long sendTimeMs = scheduler.getTimeMs();
    submitRequest(
        request,
        outcome -> {
          completions.add(
              new Completion(
                  request.getRequest().getObject(),
                  sendTimeMs,
                  scheduler.getTimeMs(),
                  outcome instanceof Outcome.Certified));
          if (outcome instanceof Outcome.Certified certified) {
            certifiedCount++;
            if (decodeStatus(certified) == Status.REGISTERED) {
              deletionTimesMs.put(
                  operation.prescriptionId(),
                  certified.getResult().getLogTimeMs()
                      + RequestGenerator.VALID_FOR_MS
                      + RETENTION_MS);
            }
          } else {
            failedCount++;
            if (outcome instanceof Outcome.Refused && !duplicated) {
              checker.onRefused(request.getRequest());
            }
          }
        });
    if (duplicated) {
      scheduler.scheduleMs(
          RandomChoices.drawLogUniform(random, 1, MAX_RESUBMISSION_DELAY_MS),
          () -> submitRequest(request, outcome -> {}));
    }
  }

  void startRead(PrescriptionRequest operation, Consumer<Outcome.Certified> callback) {
    pendingReadCount++;
    submitRequest(
        signRequest(operation),
        outcome -> {
          if (outcome instanceof Outcome.Certified certified) {
            pendingReadCount--;
            if (operation instanceof PrescriptionRequest.Get
                && decodeStatus(certified) == Status.WRONG_PHARMACY) {
              // After a transfer, other clients can read only the history.
              startRead(new PrescriptionRequest.History(operation.prescriptionId(), 0), callback);
            } else {
              callback.accept(certified);
            }
          } else {
            scheduler.scheduleMs(
                RETRY_DELAY_MS,
                () -> {
                  pendingReadCount--;
                  startRead(operation, callback);
                });
          }
        });
  }

  void submitRequest(SignedRequest request, Consumer<Outcome> callback) {
    checker.onSubmitted(request.getRequest());
    drawClient()
        .getCore()
        .submitRequest(
            request,
            TIMEOUT_MS,
            outcome -> {
              trace.printOutcome(request.getRequest(), outcome);
              if (outcome instanceof Outcome.Certified certified) {
                checker.checkReceipt(request.getRequest(), certified.receipt());
              }
              callback.accept(outcome);
            });
  }

  private SimulatedClient drawClient() {
    return usesOneClient ? clients.getFirst() : RandomChoices.drawElement(random, clients);
  }

  private SignedRequest signRequest(PrescriptionRequest operation) {
    return signRequest(operation, DEADLINE_MS);
  }

  SignedRequest signRequest(PrescriptionRequest operation, long lifetimeMs) {
    EncodedRequest encoded = operation.encode();
    return keys.signRequest(
        Request.newBuilder()
            .setClient(random.nextInt(keys.getGenesis().getClientsCount()))
            // The client that submits the request tags it only if the session is its own.
            .setSessionId(drawClient().getCore().getSessionId())
            .setRequestId(ByteString.copyFromUtf8(Long.toString(nextRequestId++)))
            .setDeadlineMs(clients.getLast().getLogTimeEstimator().getLogTimeMs() + lifetimeMs)
            .setObject(encoded.getObjectIndex(keys.getIdentity().getObjectCount()))
            .setPayload(ByteString.copyFrom(encoded.payload()))
            .build());
  }

  private static Status decodeStatus(Outcome.Certified outcome) {
    return PrescriptionResult.decode(outcome.getPayload()).getStatus();
  }
}
