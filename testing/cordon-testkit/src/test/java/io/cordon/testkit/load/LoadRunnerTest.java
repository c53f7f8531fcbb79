package io.cordon.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.client.Outcome;
import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LoadRunnerTest {
  private static final Outcome REFUSED =
      new Outcome.Refused(Outcome.RefusalCause.CLUSTER_UNAVAILABLE, "no quorum");

  @TempDir Path directory;

  @Test
  void sendsEveryRequestBeforeAnyCompletesAndTimesFromTheSchedule() throws Exception {
    List<CompletableFuture<Outcome>> pending = new ArrayList<>();
    RequestSender sender =
        (_, _, _, _) -> {
          pending.add(new CompletableFuture<>());
          if (pending.size() == 3) {
            pending.forEach(future -> future.complete(new Outcome.Unknown("timeout")));
          }
          return pending.getLast();
        };
    long startNs = HistoryClock.getTimeNs();
    List<HistoryEntry> history =
        runTimed(
            sender,
            List.of(createLine(0, 0), createLine(1.5, 0), createLine(20, 0)),
            Shard.WHOLE,
            startNs);
    assertThat(history)
        .extracting(entry -> entry.invokeNs() - startNs)
        .containsExactlyInAnyOrder(0L, 1_500_000L, 20_000_000L);
    assertThat(history)
        .allMatch(entry -> entry.outcome() == HistoryEntry.Outcome.UNKNOWN && entry.isTimed());
  }

  @Test
  void recordsARequestThatIsOverdueByTheTimeoutAsRefusedWithoutSendingIt() throws Exception {
    RequestSender sender =
        (_, _, _, _) -> CompletableFuture.completedFuture(new Outcome.Unknown("sent"));
    long startNs = HistoryClock.addMillis(HistoryClock.getTimeNs(), -LoadRunner.TIMEOUT_MS);
    assertThat(runTimed(sender, List.of(createLine(0, 0)), Shard.WHOLE, startNs))
        .extracting(HistoryEntry::outcome)
        .containsExactly(HistoryEntry.Outcome.REFUSED);
  }

  @Test
  void skipsARequestThatIsDueAtTheLimitOfOutstandingRequests() throws Exception {
    List<Integer> senders = new ArrayList<>();
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    RequestSender sender =
        (pharmacy, _, _, _) -> {
          senders.add(pharmacy);
          return outcome;
        };
    List<TraceRequest> trace = List.of(createLine(0, 0), createLine(0, 1), createLine(0, 2));
    try (HistoryWriter writer = new HistoryWriter(directory.resolve("history.jsonl"))) {
      LoadRunner runner = new LoadRunner(sender, writer, trace, 4, Shard.WHOLE);
      Thread loadThread = Thread.currentThread();
      // The load thread blocks only after it has passed the last line.
      Thread.ofPlatform()
          .start(
              () -> {
                while (loadThread.getState() != Thread.State.WAITING || senders.size() < 2) {
                  Thread.yield();
                }
                outcome.complete(REFUSED);
              });
      runner.runTimed(HistoryClock.getTimeNs(), 2);
    }
    assertThat(senders).containsExactly(0, 1);
  }

  @Test
  void shardsTogetherSendEachRequestOnce() throws Exception {
    List<TraceRequest> trace =
        IntStream.range(0, 10).mapToObj(pharmacy -> createLine(0, pharmacy)).toList();
    List<Integer> senders = new ArrayList<>();
    for (String shard : List.of("0/3", "1/3", "2/3")) {
      runTimed(
              (_, _, _, _) -> CompletableFuture.completedFuture(REFUSED),
              trace,
              Shard.parseShard(shard),
              HistoryClock.getTimeNs())
          .forEach(entry -> senders.add(entry.request().pharmacy()));
    }
    assertThat(senders).containsExactly(0, 3, 6, 9, 1, 4, 7, 2, 5, 8);
    assertThatThrownBy(() -> Shard.parseShard("3/3")).isInstanceOf(InputException.class);
  }

  @Test
  void anUntimedPhaseRetriesAndThenReturnsWhatItCouldNotCertify() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    RequestSender sender =
        (_, _, _, _) -> {
          attemptCount.incrementAndGet();
          return CompletableFuture.completedFuture(REFUSED);
        };
    List<PreparedRequest> requests = PreparedRequest.prepareAll(List.of(createLine(-1, 0)), 1);
    try (HistoryWriter writer = new HistoryWriter(directory.resolve("history.jsonl"))) {
      assertThat(
              new ClosedLoop(sender, writer, HistoryWriter.Phase.PRELOAD, 2_000).sendAll(requests))
          .isEqualTo(requests);
    }
    assertThat(attemptCount).hasValueGreaterThan(1);
  }

  private List<HistoryEntry> runTimed(
      RequestSender sender, List<TraceRequest> trace, Shard shard, long startNs)
      throws IOException, InterruptedException {
    Path file = directory.resolve("history.jsonl");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      new LoadRunner(sender, writer, trace, 4, shard).runTimed(startNs, Integer.MAX_VALUE);
    }
    return HistoryEntry.readHistories(List.of(file));
  }

  private static TraceRequest createLine(double atMs, int pharmacy) {
    return new TraceRequest(
        atMs,
        pharmacy,
        Json.formatLine(
            Map.of("at_ms", atMs, "pharmacy", pharmacy, "op", "get", "prescription_id", "RX")));
  }
}
