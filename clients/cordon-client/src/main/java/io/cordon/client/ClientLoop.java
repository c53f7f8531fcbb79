package io.cordon.client;

import com.google.protobuf.ByteString;
import io.cordon.client.SigningQueue.Submission;
import io.cordon.client.core.ClientCore;
import io.cordon.client.core.ClientEnvironment;
import io.cordon.client.core.ClientSession;
import io.cordon.client.core.LogTimeEstimator;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.transport.ClientTransport;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop with its connections and its {@link ClientCore}. */
final class ClientLoop implements ClientEnvironment, ClientTransport.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientLoop.class);

  /** The core counts its call ids from zero and never reaches this. */
  private static final long FIRST_QUERY_CALL_ID = 1L << 62;

  private record Call(int host, int maxReplyBytes, CompletableFuture<ManagerMessage> reply) {}

  private final List<? extends Executor> workers;
  private final ClientTransport transport;
  private final ClientCore core;
  private final LogTimeEstimator logTime;
  private final SigningQueue signingQueue;
  private final SendPacer pacer = new SendPacer(this::schedule);
  private final Map<Integer, List<Supplier<Runnable>>> tasksByWorker = new HashMap<>();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final AtomicLong nextCallId = new AtomicLong(FIRST_QUERY_CALL_ID);
  private final ClusterQueries queries;
  private final CompletableFuture<Boolean> aborted = new CompletableFuture<>();
  private boolean started;
  private boolean stopped;

  ClientLoop(
      ClusterIdentity cluster,
      ClientOptions options,
      ReceiptVerifier verifier,
      ClientSession session,
      LogTimeEstimator logTime,
      ClusterQueries queries,
      List<? extends Executor> workers,
      Consumer<RevokedReceipt> revocationListener) {
    this.logTime = logTime;
    this.queries = queries;
    this.workers = workers;
    core = new ClientCore(cluster, options, this, verifier, session);
    core.getAuditor().setListener(revoked -> runIsolated(() -> revocationListener.accept(revoked)));
    transport = new ClientTransport(cluster, this);
    signingQueue =
        new SigningQueue(
            transport.getEventLoop(),
            System::nanoTime,
            workers,
            logTime,
            this::startCoreAndFindNotReadyReason,
            this::submitSigned);
  }

  /** Starts following the certified state, unless that has begun. Any thread may call it. */
  void startCore() {
    runOnLoop(this::ensureStarted);
  }

  /** Blocks for one turn of the loop, so the loop itself must not call it. */
  @Nullable String findNotReadyReason() {
    CompletableFuture<Optional<String>> reason = new CompletableFuture<>();
    return runOnLoop(() -> reason.complete(Optional.ofNullable(core.findNotReadyReason())))
        ? reason.join().orElse(null)
        : "the client is closed";
  }

  /** Blocks like {@link #findNotReadyReason}. */
  Optional<VerifiedState> findState() {
    CompletableFuture<Optional<VerifiedState>> state = new CompletableFuture<>();
    return runOnLoop(() -> state.complete(Optional.ofNullable(core.getState())))
        ? state.join()
        : Optional.empty();
  }

  /** Any thread may call it. The submission's callback runs exactly once. */
  void submitRequest(Submission submission) {
    signingQueue.addSubmission(submission);
  }

  /** Sends one call from any thread. The future fails on a timeout or a connection failure. */
  CompletableFuture<ManagerMessage> callHost(
      int host, Host endpoint, ClientMessage.Builder message, long timeoutMs) {
    long callId = nextCallId.incrementAndGet();
    CompletableFuture<ManagerMessage> reply = new CompletableFuture<>();
    calls.put(callId, new Call(host, ReplyLimits.getMaxReplyBytes(message.getCallCase()), reply));
    transport.send(host, endpoint, message.setCallId(callId).build().toByteString());
    return reply
        .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> calls.remove(callId));
  }

  /** Any thread may call it. */
  void prepareConnection(int host, Host endpoint) {
    transport.prepareConnection(host, endpoint);
  }

  long getReceivedBytes(int host) {
    return transport.getReceivedBytes(host);
  }

  /** Blocks until no audit is open or the loop is closed, so the loop itself must not call it. */
  void awaitAudits() {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    if (runOnLoop(() -> core.getAuditor().awaitAudits(() -> finished.complete(true)))) {
      CompletableFuture.anyOf(finished, aborted).join();
    }
  }

  /** Audits the last receipts and ends the pending requests, then closes the connections. */
  void startClosing() {
    signingQueue.close();
    Runnable task =
        () -> {
          stopped = true;
          core.abortRequests("the client was closed");
          aborted.complete(true);
          transport.close();
        };
    if (!runOnLoop(() -> core.getAuditor().finishAudits(task))) {
      aborted.complete(true);
    }
  }

  /** Follows {@link #startClosing}. */
  void waitUntilClosed() {
    aborted.join();
    transport.close();
  }

  @Override
  public boolean admitReply(int host, int domain, int byteCount) {
    if (queries.replyLimits.isWithinCommonLimit(byteCount)
        || calls.values().stream()
            .anyMatch(call -> call.host() == host && byteCount <= call.maxReplyBytes())) {
      return true;
    }
    queries.replyLimits.recordExcess(domain, byteCount, queries.getRoster().getMaxFaulty());
    return queries.replyLimits.isWithinCommonLimit(byteCount);
  }

  @Override
  public void onMessage(int host, ByteString bytes) {
    ManagerMessage message;
    try {
      message =
          Messages.parseMessage(
              ManagerMessage.parser(), bytes, queries.replyLimits.getObjectLimit(bytes.size()));
    } catch (InvalidMessageException e) {
      onConnectionFailure(host);
      return;
    }
    if (message.getCallId() < FIRST_QUERY_CALL_ID) {
      core.onMessage(host, message);
      return;
    }
    Call call = calls.get(message.getCallId());
    if (call != null && call.host() == host) {
      call.reply().complete(message);
    }
  }

  @Override
  public void onConnectionFailure(int host) {
    core.onConnectionFailure(host);
    for (Call call : calls.values()) {
      if (call.host() == host) {
        call.reply()
            .completeExceptionally(
                new IOException(
                    Objects.requireNonNullElse(
                        transport.getDialFailure(host), "connection failed")));
      }
    }
  }

  @Override
  public LogTimeEstimator getLogTimeEstimator() {
    return logTime;
  }

  @Override
  public @Nullable VerifiedState findSharedState() {
    return queries.findNewestState();
  }

  @Override
  public void shareState(VerifiedState state) {
    queries.adoptState(state);
    transport.prefetchAddresses(state.getRoster());
  }

  @Override
  public void reportFailure(RuntimeException failure) {
    LOGGER.error("unexpected exception in the client", failure);
  }

  @Override
  public long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled or awaited.
  public void schedule(long delayMs, Runnable task) {
    if (!stopped) {
      transport.getEventLoop().schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public <T> void compute(int affinity, Supplier<T> task, Consumer<T> callback) {
    if (stopped) {
      return;
    }
    if (tasksByWorker.isEmpty()) {
      runOnLoop(this::dispatchTasks);
    }
    tasksByWorker
        .computeIfAbsent(Math.floorMod(affinity, workers.size()), _ -> new ArrayList<>())
        .add(
            () -> {
              T result = task.get();
              return () -> callback.accept(result);
            });
  }

  @Override
  public void send(int host, Host endpoint, ByteString message) {
    if (!stopped) {
      pacer.submitSend(host, () -> transport.send(host, endpoint, message));
    }
  }

  /** The receipts of a batch arrive together, and go to their worker and back together. */
  private void dispatchTasks() {
    if (!stopped) {
      tasksByWorker.forEach((worker, tasks) -> workers.get(worker).execute(() -> runTasks(tasks)));
    }
    tasksByWorker.clear();
  }

  private void runTasks(List<Supplier<Runnable>> tasks) {
    List<Runnable> callbacks = new ArrayList<>(tasks.size());
    tasks.forEach(task -> runIsolated(() -> callbacks.add(task.get())));
    runOnLoop(() -> callbacks.forEach(this::runIsolated));
  }

  /** An exception must not cancel the tasks of other requests. Its own request times out. */
  private void runIsolated(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      reportFailure(e);
    }
  }

  private void submitSigned(Submission submission, SignedRequest request) {
    if (stopped) {
      submission.callback().accept(CordonClient.CLOSED);
    } else {
      ensureStarted();
      long timeoutMs = TimeUnit.NANOSECONDS.toMillis(submission.expiryNs() - System.nanoTime());
      submission.observer().onSigned();
      core.submitRequest(request, timeoutMs, submission.observer(), submission.callback());
    }
  }

  private @Nullable String startCoreAndFindNotReadyReason() {
    ensureStarted();
    return core.findNotReadyReason();
  }

  private void ensureStarted() {
    if (!started) {
      started = true;
      core.start();
    }
  }

  /** Returns false if the loop has terminated. */
  private boolean runOnLoop(Runnable task) {
    try {
      transport.getEventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }
}
