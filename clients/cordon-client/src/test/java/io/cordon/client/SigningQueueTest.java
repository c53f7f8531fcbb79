package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.core.LogTimeEstimator;
import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SigningQueueTest {
  private final Scheduler scheduler = new Scheduler();

  /** For 10 s, 40,000 requests/s are offered, 10,000 can be signed and 5,000 can be served. */
  @Test
  void underOverloadGoodputStaysNearCapacityAndTheRestIsRefusedEarly() {
    ClientKey key = new ClientKey(0, TestCluster.newBuilder().build().createClientSigner(0));
    LongSupplier clockNs = () -> TimeUnit.MICROSECONDS.toNanos(scheduler.getTimeUs());
    Executor server = createSerialExecutor(/* taskDurationUs= */ 200);
    SigningQueue queue =
        new SigningQueue(
            new VirtualLoop(),
            clockNs,
            List.of(createSerialExecutor(/* taskDurationUs= */ 6_400)),
            new LogTimeEstimator(() -> 0, () -> 0),
            () -> null,
            (submission, request) ->
                server.execute(
                    () ->
                        submission
                            .callback()
                            .accept(
                                clockNs.getAsLong() < submission.expiryNs()
                                    ? new Outcome.Certified(
                                        request, Receipt.getDefaultInstance(), null)
                                    : new Outcome.Unknown("timeout", null))));
    Map<Class<?>, LongSummaryStatistics> latenciesMs = new HashMap<>();

    for (int step = 0; step < 10_000; step++) {
      long startMs = scheduler.getTimeMs();
      long expiryNs = clockNs.getAsLong() + TimeUnit.SECONDS.toNanos(5);
      Consumer<Outcome> callback =
          outcome ->
              latenciesMs
                  .computeIfAbsent(outcome.getClass(), _ -> new LongSummaryStatistics())
                  .accept(scheduler.getTimeMs() - startMs);
      for (int index = 0; index < 40; index++) {
        queue.addSubmission(
            new SigningQueue.Submission(key, Request.newBuilder(), expiryNs, callback));
      }
      scheduler.runForMs(1);
    }

    assertThat(latenciesMs).doesNotContainKey(Outcome.Unknown.class);
    assertThat(latenciesMs.get(Outcome.Certified.class).getCount()).isGreaterThan(45_000);
    assertThat(latenciesMs.get(Outcome.Refused.class).getCount()).isGreaterThan(330_000);
    assertThat(latenciesMs.get(Outcome.Refused.class).getMax()).isLessThan(1_000);
  }

  @Test
  void aRequestBehindAFullWindowEndsAtItsTimeout() {
    ClientKey key = new ClientKey(0, TestCluster.newBuilder().build().createClientSigner(0));
    LongSupplier clockNs = () -> TimeUnit.MICROSECONDS.toNanos(scheduler.getTimeUs());
    SigningQueue queue =
        new SigningQueue(
            new VirtualLoop(),
            clockNs,
            List.of(createSerialExecutor(/* taskDurationUs= */ 6_400)),
            new LogTimeEstimator(() -> 0, () -> 0),
            () -> null,
            (_, _) -> {});
    for (int index = 0; index < 20_000; index++) {
      queue.addSubmission(
          new SigningQueue.Submission(
              key, Request.newBuilder(), TimeUnit.SECONDS.toNanos(20), _ -> {}));
    }
    scheduler.runForMs(1_000);
    List<Outcome> outcomes = new ArrayList<>();
    queue.addSubmission(
        new SigningQueue.Submission(
            key, Request.newBuilder(), TimeUnit.MILLISECONDS.toNanos(1_500), outcomes::add));

    scheduler.runForMs(490);
    assertThat(outcomes).isEmpty();
    scheduler.runForMs(70);
    assertThat(outcomes).hasExactlyElementsOfTypes(Outcome.Refused.class);
  }

  @Test
  void backlogThatTheWorkersCannotSignIsRefusedAndDoesNotFillTheirQueues() throws Exception {
    ClientKey key = new ClientKey(0, TestCluster.newBuilder().build().createClientSigner(0));
    BlockingQueue<Runnable> workerTasks = new LinkedBlockingQueue<>();
    BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    try (ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor()) {
      SigningQueue queue =
          new SigningQueue(
              loop,
              System::nanoTime,
              List.<Executor>of(workerTasks::add),
              new LogTimeEstimator(() -> 0, () -> 0),
              () -> null,
              (_, _) -> {});
      long expiryNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(10);

      for (int i = 0; i < 2 * SigningQueue.MAX_UNREFUSED_BACKLOG; i++) {
        queue.addSubmission(
            new SigningQueue.Submission(key, Request.newBuilder(), expiryNs, outcomes::add));
      }

      assertThat(outcomes.poll(20, TimeUnit.SECONDS)).isInstanceOf(Outcome.Refused.class);
      assertThat(workerTasks).hasSize(SigningQueue.MAX_TASKS_PER_WORKER);
    }
  }

  @Test
  void exceptionsOfSignersAndOfTheReceiverEndOnlyTheirOwnRequests() {
    ClientKey key = new ClientKey(0, TestCluster.newBuilder().build().createClientSigner(0));
    ClientKey failingKey = new ClientKey(0, /* signer= */ null);
    SigningQueue queue =
        new SigningQueue(
            new VirtualLoop(),
            () -> 0,
            List.of(createSerialExecutor(/* taskDurationUs= */ 1)),
            new LogTimeEstimator(() -> 0, () -> 0),
            () -> null,
            (submission, request) -> {
              if (request.getRequest().getObject() == 1) {
                throw new IllegalStateException("injected");
              }
              submission
                  .callback()
                  .accept(new Outcome.Certified(request, Receipt.getDefaultInstance(), null));
            });
    for (int round = 0; round <= SigningQueue.MAX_TASKS_PER_WORKER; round++) {
      List<Outcome> outcomes = new ArrayList<>();
      for (int object = 0; object < 3; object++) {
        queue.addSubmission(
            new SigningQueue.Submission(
                object == 0 ? failingKey : key,
                Request.newBuilder().setObject(object),
                1,
                outcomes::add));
      }
      scheduler.runForMs(10);
      assertThat(outcomes)
          .hasExactlyElementsOfTypes(
              Outcome.Refused.class, Outcome.Unknown.class, Outcome.Certified.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"950, 1", "950, 4", "0, 4", "86400000, 4"})
  void aWallClockThatIsBehindDoesNotShortenTheDeadline(long lagMs, int reportCount)
      throws InvalidMessageException {
    long logTimeMs = 1_800_000_000_000L;
    TestCluster cluster = TestCluster.newBuilder().setDomains(4, 1).setObjects(1, 4).build();
    VerifiedState state =
        VerifiedState.verifyState(
            cluster.getIdentity(),
            null,
            false,
            new ScriptedAuthority(cluster).certifyState(logTimeMs - 900));
    LogTimeEstimator logTime = new LogTimeEstimator(() -> logTimeMs - lagMs, () -> 0);
    for (int host = 0; host < reportCount; host++) {
      logTime.addReport(host, state, /* ageMs= */ 900, /* roundTripMs= */ 0);
    }
    List<Long> deadlinesMs = new ArrayList<>();
    new SigningQueue(
            new VirtualLoop(),
            () -> 0,
            List.of(createSerialExecutor(/* taskDurationUs= */ 1)),
            logTime,
            () -> null,
            (_, request) -> deadlinesMs.add(request.getRequest().getDeadlineMs()))
        .addSubmission(
            new SigningQueue.Submission(
                new ClientKey(0, cluster.createClientSigner(0)),
                Request.newBuilder(),
                TimeUnit.MILLISECONDS.toNanos(500),
                _ -> {}));
    scheduler.runForMs(10);
    assertThat(deadlinesMs).containsExactly(logTimeMs + 500);
  }

  private Executor createSerialExecutor(long taskDurationUs) {
    AtomicLong idleAtUs = new AtomicLong();
    return task -> {
      idleAtUs.set(Math.max(idleAtUs.get(), scheduler.getTimeUs()) + taskDurationUs);
      scheduler.scheduleUs(idleAtUs.get() - scheduler.getTimeUs(), task);
    };
  }

  /** Runs tasks in virtual time, and starts no thread. */
  private final class VirtualLoop extends ScheduledThreadPoolExecutor {
    VirtualLoop() {
      super(0);
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
      scheduler.scheduleUs(unit.toMicros(delay), task);
      return null;
    }
  }
}
