package io.cordon.testkit.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cordon.testkit.files.Fault;
import io.cordon.testkit.files.FaultFile;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratorsTest {
  @TempDir Path directory;

  @Test
  void drawsRanksWithTheZipfProbabilities() {
    ZipfDistribution distribution = new ZipfDistribution(100);
    SplittableRandom random = new SplittableRandom(1);
    int[] counts = new int[100];
    for (int draw = 0; draw < 1_000_000; draw++) {
      counts[distribution.drawRank(random)]++;
    }
    double total = IntStream.rangeClosed(1, 100).mapToDouble(rank -> Math.pow(rank, -0.99)).sum();
    for (int rank : new int[] {1, 2, 10, 100}) {
      assertThat((double) counts[rank - 1])
          .isCloseTo(1e6 * Math.pow(rank, -0.99) / total, withinPercentage(5));
    }
  }

  @Test
  void aTraceDependsOnlyOnItsSeed() throws IOException {
    assertThat(generateTrace(1)).isEqualTo(generateTrace(1)).isNotEqualTo(generateTrace(2));
  }

  @Test
  void aTraceHasTheRateAndEveryOperationOnRegisteredPrescriptions() throws IOException {
    List<TraceRequest> trace = generateTrace(1);
    assertThat(trace.stream().filter(line -> !line.isPreload())).hasSize(5000);
    assertThat(trace.getLast().atMs()).isBetween(9_900.0, 10_000.0);
    Set<Object> registered = new HashSet<>();
    Set<Object> operations = new HashSet<>();
    for (TraceRequest line : trace) {
      Map<String, Object> request = Json.parseObject(line.json());
      operations.add(request.get("op"));
      assertThat(registered.add(request.get("prescription_id")))
          .isEqualTo("register".equals(request.get("op")));
      assertThat(line.pharmacy()).isLessThan(7);
    }
    assertThat(operations).hasSize(6);
  }

  @Test
  void aFaultScheduleImpairsAtMostFDomainsAndEndsWithNone() throws IOException {
    Map<String, List<String>> hosts = new HashMap<>();
    for (int domain = 0; domain < 7; domain++) {
      hosts.put("d0" + domain, List.of("d0" + domain + "-h00", "d0" + domain + "-h01"));
    }
    Path file = directory.resolve("faults.jsonl");
    new FaultGenerator(new FaultGenerator.Settings(7, 2, 3000, 500, 1000, true, 1))
        .writeFaults(file);
    List<Fault> faults = FaultFile.readFaults(file, hosts);
    Map<String, Double> impairedUntilMs = new HashMap<>();
    int maxImpairedCount = 0;
    for (Fault fault : faults) {
      impairedUntilMs.values().removeIf(endMs -> endMs < fault.atMs());
      boolean lasts =
          fault.action() == Fault.Action.KILL || fault.action() == Fault.Action.PARTITION;
      impairedUntilMs.put(
          fault.hosts().getFirst().substring(0, 3),
          lasts ? Double.MAX_VALUE : fault.atMs() + fault.durationMs() + 1000);
      maxImpairedCount = Math.max(maxImpairedCount, impairedUntilMs.size());
    }
    assertThat(maxImpairedCount).isEqualTo(2);
    assertThat(impairedUntilMs.values()).allMatch(endMs -> endMs <= 3_001_000);
    assertThat(faults.stream().map(Fault::disk).distinct()).hasSize(4);
    assertThat(faults.stream().map(Fault::action).distinct())
        .hasSize(5)
        .doesNotContain(Fault.Action.COMPROMISE);
  }

  private List<TraceRequest> generateTrace(long seed) throws IOException {
    Path file = directory.resolve("trace.jsonl");
    new TraceGenerator(new TraceGenerator.Settings(500, 10, 7, 1000, seed)).writeTrace(file);
    return TraceRequest.readTrace(file);
  }
}
