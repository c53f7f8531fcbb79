package io.cordon.simulator;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "run", description = "Runs a range of seeds and summarizes the failures by kind.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class RunCommand implements Callable<Integer> {
  private static final int MAX_LISTED_SEEDS = 12;

  @Spec CommandSpec spec;

  @Option(names = "--first-seed", description = "Default: ${DEFAULT-VALUE}.")
  long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of seeds. Default: ${DEFAULT-VALUE}.")
  int seedCount = 100;

  @Option(names = "--threads", description = "Default: the number of cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--changefeed",
      description = "Adds a consumer of the change feed, and hosts that forge its blocks.")
  boolean changefeed;

  @Option(names = "--json", description = "Prints the summary as JSON.")
  boolean json;

  @Override
  public Integer call() throws InterruptedException, ExecutionException, IOException {
    if (seedCount < 1 || threadCount < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--seeds %d and --threads %d must be positive".formatted(seedCount, threadCount));
    }
    CoreLogging.disableLogging();
    long startNs = System.nanoTime();
    SortedMap<String, List<RunResult>> failures = new TreeMap<>();
    SortedMap<String, Long> counts = new TreeMap<>();
    for (RunResult result : runSeeds()) {
      result.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
      if (result.failure() != null) {
        failures.computeIfAbsent(result.getFailureKind(), kind -> new ArrayList<>()).add(result);
      }
    }
    long elapsedMs = (System.nanoTime() - startNs) / 1_000_000;
    PrintWriter output = spec.commandLine().getOut();
    if (json) {
      output.println(formatJson(failures, counts, elapsedMs));
    } else {
      printSummary(output, failures, counts, elapsedMs);
    }
    output.flush();
    return failures.isEmpty() ? 0 : 1;
  }

  private List<RunResult> runSeeds() throws InterruptedException, ExecutionException {
    List<Callable<RunResult>> tasks = new ArrayList<>();
    for (int offset = 0; offset < seedCount; offset++) {
      long seed = firstSeed + offset;
      tasks.add(
          () ->
              changefeed
                  ? FeedSimulation.runSeed(seed, TraceOptions.SILENT)
                  : Simulation.runSeed(seed, TraceOptions.SILENT));
    }
    List<RunResult> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<RunResult> future : executor.invokeAll(tasks)) {
        results.add(future.get());
      }
    }
    return results;
  }

  private void printSummary(
      PrintWriter output,
      Map<String, List<RunResult>> failures,
      Map<String, Long> counts,
      long elapsedMs) {
    counts.forEach((name, count) -> output.printf("%-36s %,15d%n", name, count));
    failures.forEach(
        (kind, results) -> {
          output.printf("%n%s: %d seeds%n", kind, results.size());
          results.stream()
              .limit(MAX_LISTED_SEEDS)
              .forEach(r -> output.printf("  seed %d: %s%n", r.seed(), formatFailure(r)));
        });
    int failedCount = failures.values().stream().mapToInt(List::size).sum();
    output.printf(
        "%n%d of %d seeds passed in %.1f s%n", seedCount - failedCount, seedCount, elapsedMs / 1e3);
    if (failedCount > 0) {
      output.println(
          "To trace one: cordon-simulator replay --seed SEED"
              + (changefeed ? " --changefeed" : ""));
    }
  }

  private String formatJson(
      Map<String, List<RunResult>> failures, Map<String, Long> counts, long elapsedMs)
      throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    var summary = mapper.createObjectNode();
    summary.put("first_seed", firstSeed).put("seed_count", seedCount).put("elapsed_ms", elapsedMs);
    summary.putPOJO("counts", counts);
    var failureList = summary.putArray("failures");
    failures.values().stream()
        .flatMap(List::stream)
        .forEach(
            result ->
                failureList
                    .addObject()
                    .put("seed", result.seed())
                    .put("kind", result.getFailureKind())
                    .put("detail", formatFailure(result)));
    return mapper.writeValueAsString(summary);
  }

  private static String formatFailure(RunResult result) {
    return String.valueOf(Objects.requireNonNull(result.failure()).getMessage())
        .replaceAll("\\s+", " ");
  }
}
