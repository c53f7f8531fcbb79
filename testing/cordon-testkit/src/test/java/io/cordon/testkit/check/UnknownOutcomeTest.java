package io.cordon.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.testkit.TestGenesis;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import io.cordon.testkit.generate.TraceGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker must prove correct histories of the real service, whichever unknowns executed. */
class UnknownOutcomeTest {
  private record Delayed(
      long executeMs, long invokeMs, Map<String, Object> request, boolean certified) {}

  @TempDir Path directory;
  private int revision = PrescriptionService.REVISION;

  /**
   * Few ids and short durations, so that expiry, deletion and id reuse all meet unknown outcomes.
   */
  @Test
  void provesRandomShortHistories() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 1500); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RecordedHistory history = new RecordedHistory();
      history
          .genesis
          .getServiceBuilder()
          .addSettingsBuilder()
          .setName("record_retention_ms")
          .setValue(seed % 2 == 0 ? "100" : "100000000");
      List<Delayed> requests = new ArrayList<>();
      for (int index = 0; index < 40; index++) {
        boolean certified = random.nextInt(5) > 0;
        long executeMs = !certified && random.nextBoolean() ? -1 : index * 10L + random.nextInt(60);
        requests.add(new Delayed(executeMs, index * 10L, drawRequest(random), certified));
      }
      assertProven(history, requests, seed);
    }
  }

  /** Without unknown outcomes, this compares the model with the service. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void provesRandomHistoriesWithClaimOptions(int unknownPercent) throws IOException {
    Set<String> statuses = new HashSet<>();
    for (int seed = 0; seed < Integer.getInteger("seeds", 500); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Delayed> requests = new ArrayList<>();
      for (int index = 0; index < (unknownPercent == 0 ? 120 : 40); index++) {
        boolean certified = random.nextInt(100) >= unknownPercent;
        long executeMs = !certified && random.nextBoolean() ? -1 : index * 10L + random.nextInt(60);
        requests.add(
            new Delayed(executeMs, index * 10L, drawRequestWithOptions(random), certified));
      }
      RecordedHistory history = new RecordedHistory();
      assertProven(history, requests, seed);
      history.lines.forEach(line -> statuses.add(line.path("result").path("status").asText()));
    }
    assertThat(statuses)
        .contains(
            "TRANSFERRED",
            "WRONG_PHARMACY",
            "OVERRIDE_DENIED",
            "NO_PARTIAL_FILL",
            "COMPLETION_EXISTS");
  }

  /** One prescription takes 12,000 requests, and 4,000 in the middle have unknown outcomes. */
  @ParameterizedTest
  @CsvSource({
    "1000000, 0, 1000000, 2",
    "1000000, 0, 1000000, 50",
    "1000000, 0, 1000000, 100",
    "1000000, 0, 7000, 50",
    "1000000, 500, 1000000, 50",
    "3000, 0, 1000000, 50",
    "12, 0, 1000000, 50",
    "12, 500, 1000000, 50",
    "12, 100000, 1000000, 50"
  })
  void provesAnOutageOnAHotPrescription(
      int fills, int intervalMs, int validForMs, int executedPercent) throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 1); seed++) {
      assertOutageProven(fills, intervalMs, validForMs, executedPercent, seed);
    }
  }

  /** After the expiry, no further approval can compensate for a wrong estimate. */
  @ParameterizedTest
  @ValueSource(ints = {2, 6, 14, 59})
  void provesAnOutageThatIncludesTheExpiry(int seed) throws IOException {
    for (revision = 1; revision <= PrescriptionService.REVISION; revision++) {
      assertOutageProven(1_000_000, 0, 7_000, 50, seed);
    }
  }

  @Test
  @ExpectedFailure(
      reason = "The search can exceed its budget if a prescription expires during an outage",
      messagePattern = "the search ran out of budget")
  void provesAnOutageWithAnExpiryWithinTheSearchBudget() throws IOException {
    revision = 1;
    assertOutageProven(1_000_000, 0, 7_000, 50, /* seed= */ 69);
  }

  private void assertOutageProven(
      int fills, int intervalMs, int validForMs, int executedPercent, int seed) throws IOException {
    Path file = directory.resolve("trace.jsonl");
    new TraceGenerator(new TraceGenerator.Settings(1000, 12, TestGenesis.CLIENT_COUNT, 1, seed))
        .writeTrace(file);
    SplittableRandom random = new SplittableRandom(seed);
    List<Delayed> requests = new ArrayList<>();
    for (TraceRequest line : TraceRequest.readTrace(file)) {
      Map<String, Object> request = Json.parseObject(line.json());
      request.putAll(
          Map.of("fills", fills, "min_refill_interval_ms", intervalMs, "valid_for_ms", validForMs));
      long invokeMs = line.isPreload() ? 0 : 100 + (long) line.atMs();
      boolean certified = invokeMs < 4000 || invokeMs >= 8000;
      boolean executes = certified || random.nextInt(100) < executedPercent;
      requests.add(
          new Delayed(
              executes ? invokeMs + random.nextInt(100) : -1, invokeMs, request, certified));
    }
    assertProven(new RecordedHistory(), requests, seed);
  }

  /**
   * As in a soak: every few seconds, all requests are delayed by up to 5 s, which reorders them,
   * and some time out.
   */
  @ParameterizedTest
  @ValueSource(ints = {20, 80})
  void provesManyShortOutages(int executedPercent) throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 1); seed++) {
      Path file = directory.resolve("trace.jsonl");
      new TraceGenerator(
              new TraceGenerator.Settings(600, 300, TestGenesis.CLIENT_COUNT, 2_000, seed))
          .writeTrace(file);
      SplittableRandom random = new SplittableRandom(seed);
      List<Delayed> requests = new ArrayList<>();
      for (TraceRequest line : TraceRequest.readTrace(file)) {
        long invokeMs = line.isPreload() ? 0 : 6_000 + (long) line.atMs();
        boolean delayed = invokeMs % 30_000 >= 22_000;
        boolean certified = !delayed || random.nextBoolean();
        boolean executes = certified || random.nextInt(100) < executedPercent;
        long executeMs = invokeMs + random.nextInt(delayed ? 5_000 : 100);
        requests.add(
            new Delayed(
                executes ? executeMs : -1, invokeMs, Json.parseObject(line.json()), certified));
      }
      String idPattern = System.getProperty("idPattern", "RX-\\d+-2\\d");
      requests.removeIf(
          delayed -> !delayed.request().get("prescription_id").toString().matches(idPattern));
      assertProven(new RecordedHistory(), requests, seed);
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "40, 0", "5, 20"})
  void provesHistoriesWithUndoRequests(int undoPercent, int optionsPercent) throws IOException {
    for (int seed = 0; seed < Integer.getInteger("seeds", 3); seed++) {
      Path file = directory.resolve("trace.jsonl");
      TraceGenerator generator =
          new TraceGenerator(
              new TraceGenerator.Settings(200, 30, TestGenesis.CLIENT_COUNT, 1_000, seed));
      generator.setUndoPercent(undoPercent);
      generator.setOptionsPercent(optionsPercent);
      generator.writeTrace(file);
      SplittableRandom random = new SplittableRandom(seed);
      List<Delayed> requests = new ArrayList<>();
      for (TraceRequest line : TraceRequest.readTrace(file)) {
        long invokeMs = line.isPreload() ? 0 : 100 + (long) line.atMs();
        boolean certified = invokeMs % 10_000 < 8_000 || random.nextBoolean();
        long executeMs = certified || random.nextBoolean() ? invokeMs + random.nextInt(100) : -1;
        requests.add(new Delayed(executeMs, invokeMs, Json.parseObject(line.json()), certified));
      }
      assertProven(new RecordedHistory(), requests, seed);
    }
  }

  private void assertProven(RecordedHistory history, List<Delayed> requests, int seed)
      throws IOException {
    history.revision = revision;
    history.genesis.getServiceBuilder().setRevision(revision);
    requests.sort(Comparator.comparingLong(Delayed::executeMs));
    for (Delayed delayed : requests) {
      ModelRequest.Type type =
          ModelRequest.Type.valueOf(
              delayed.request().get("op").toString().toUpperCase(Locale.ROOT));
      delayed.request().keySet().removeIf(name -> !type.acceptsField(name));
      history.nowMs = delayed.executeMs();
      if (delayed.certified()) {
        history.addCertified(delayed.request(), delayed.invokeMs());
        continue;
      }
      history.addLine(delayed.request(), "unknown", delayed.invokeMs(), delayed.invokeMs() + 1);
      if (delayed.executeMs() >= 0) {
        history.executeRequest(delayed.request());
      }
    }
    assertThat(history.checkHistory(directory, 0, HistoryChecker.DEFAULT_SEARCH_BUDGET))
        .as("seed %d", seed)
        .isEqualTo(new CheckResult());
  }

  private static Map<String, Object> drawRequestWithOptions(SplittableRandom random) {
    Map<String, Object> request = drawRequest(random);
    request.put("quantity", random.nextInt(1, 20) / 4.0);
    request.put("quantity_per_fill", 8.125);
    request.put("fills", random.nextInt(2, 9));
    request.put("min_refill_interval_ms", 100);
    request.put("valid_for_ms", 1_000);
    request.put("allows_override", random.nextInt(4) > 0);
    request.put("to_pharmacy", random.nextInt(2));
    request.put("claim_id", "c" + random.nextInt(8));
    if (request.get("op").equals("cancel")) {
      request.put("op", random.nextBoolean() ? "transfer" : "unassign");
    }
    switch (random.nextInt(7)) {
      case 0, 1 -> request.put("partial_claim_id", "c" + random.nextInt(8));
      case 2, 3, 4 -> request.put("override_reason", "vacation");
      case 5 -> request.putAll(Map.of("days_supply", random.nextInt(3), "assigned_pharmacy", 1));
      default -> {}
    }
    return request;
  }

  private static Map<String, Object> drawRequest(SplittableRandom random) {
    String[] operations =
        "register register authorize authorize authorize authorize reverse rebill rebill get cancel"
            .split(" ", -1);
    return RecordedHistory.parseRequest(
        ("'op':'%s','pharmacy':%d,'claim_id':'c%d','new_claim_id':'c%d','quantity':%d,'patient_id':'P','drug_code':'D',"
                + "'quantity_per_fill':8,'fills':%d,'min_refill_interval_ms':%d,'valid_for_ms':%d")
            .formatted(
                operations[random.nextInt(operations.length)],
                random.nextInt(2),
                random.nextInt(5),
                random.nextInt(5),
                random.nextInt(10),
                random.nextInt(1, 5),
                random.nextInt(2) * 50,
                random.nextInt(50, 400)));
  }
}
