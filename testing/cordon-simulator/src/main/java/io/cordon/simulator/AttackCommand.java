package io.cordon.simulator;

import io.cordon.adversary.Behaviors;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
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

@Command(
    name = "attack",
    description = "Runs behaviors with f compromised domains and prints one line per run.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class AttackCommand implements Callable<Integer> {
  private static final List<String> PRINTED_COUNTS =
      List.of(
          "requests_certified",
          "requests_failed",
          "latency_p50_ms",
          "latency_max_ms",
          "last_failure_ms",
          "objects_with_failures",
          "max_hostile_gain",
          "commits_per_second",
          "max_busy_percent",
          "view_change",
          "purgatory_change",
          "excluded_domains",
          "suspected_domains",
          "captured_objects",
          "checkpoint_voided");

  @Spec CommandSpec spec;

  @Option(
      names = "--behaviors",
      split = ",",
      description = "Default: all. 'a+b' combines two, and 'none' is a run without an attack.")
  List<String> behaviors = Behaviors.getNames();

  @Option(names = "--domains", description = "Default: ${DEFAULT-VALUE}.")
  int domainCount = 13;

  @Option(names = "--hosts-per-domain", description = "Default: ${DEFAULT-VALUE}.")
  int hostsPerDomain = 1;

  @Option(names = "--replicas", description = "The group size. Default: ${DEFAULT-VALUE}.")
  int groupSize = 7;

  @Option(
      names = "--hostile-members",
      split = ",",
      description =
          "One object each, with that many compromised members. Default: ${DEFAULT-VALUE}.")
  List<Integer> hostileMemberCounts = List.of(1, 3, 4);

  @Option(
      names = "--hostile-learners-first",
      description = "Ranks the other compromised domains next after each object's members.")
  boolean hostileLearnersFirst;

  @Option(names = "--faults", description = "Also injects faults into correct hosts.")
  boolean withFaults;

  @Option(
      names = "--copies",
      description = "Objects for each element of --hostile-members. Default: ${DEFAULT-VALUE}.")
  int copyCount = 1;

  @Option(
      names = "--objects-per-shard",
      description = "Replaces each object with a shard of this many. Default: ${DEFAULT-VALUE}.")
  int objectsPerShard = 1;

  @Option(
      names = "--rate",
      description = "Requests a second for each object. Default: ${DEFAULT-VALUE}.")
  int requestsPerSecond = Attack.Conditions.DEFAULT.requestsPerSecondPerObject();

  @Option(names = "--duration-ms", description = "Default: ${DEFAULT-VALUE}.")
  long durationMs = Attack.Conditions.DEFAULT.durationMs();

  @Option(
      names = "--cpu-slowdown",
      description = "Charges correct hosts this multiple of each event's CPU cost. Default: 0.")
  int cpuSlowdown;

  @Option(names = "--flood-interval-ms", description = "Default: ${DEFAULT-VALUE}.")
  long floodIntervalMs = Attack.Conditions.DEFAULT.floodIntervalMs();

  @Option(
      names = "--interruption",
      description = "Every 5 s, for 5%% of the correct hosts: ${COMPLETION-CANDIDATES}.")
  Attack.Interruption interruption = Attack.Interruption.NONE;

  @Option(names = "--first-seed", description = "Default: ${DEFAULT-VALUE}.")
  long firstSeed = 1;

  @Option(names = "--seeds", description = "Seeds per behavior. Default: ${DEFAULT-VALUE}.")
  int seedCount = 1;

  @Option(names = "--threads", description = "Default: the number of cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Prints the events of each run, on one thread.")
  boolean trace;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    PrintWriter output = spec.commandLine().getOut();
    List<Attack> attacks = listAttacks();
    TraceOptions options =
        trace ? new TraceOptions(output::println, Set.of(), Set.of(), 0) : TraceOptions.SILENT;
    if (trace) {
      CoreLogging.redirectLogging(output::println);
    } else {
      CoreLogging.disableLogging();
    }
    int failedCount = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(trace ? 1 : threadCount)) {
      List<Future<RunResult>> futures =
          attacks.stream()
              .map(
                  attack ->
                      executor.submit(
                          () ->
                              new AttackSimulation(
                                      attack,
                                      attack.createScenario(objectsPerShard, hostileLearnersFirst),
                                      options)
                                  .runAttack()))
              .toList();
      for (int i = 0; i < attacks.size(); i++) {
        RunResult result = futures.get(i).get();
        failedCount += result.failure() == null ? 0 : 1;
        output.println(formatResult(attacks.get(i), result));
        output.flush();
      }
    }
    output.printf("%d of %d runs passed%n", attacks.size() - failedCount, attacks.size());
    output.flush();
    return failedCount == 0 ? 0 : 1;
  }

  private List<Attack> listAttacks() {
    try {
      if (seedCount < 1
          || threadCount < 1
          || hostsPerDomain < 1
          || copyCount < 1
          || objectsPerShard < 1
          || requestsPerSecond < 1
          || durationMs < 1
          || floodIntervalMs < 1
          || cpuSlowdown < 0) {
        throw new IllegalArgumentException(
            "--seeds, --threads, --hosts-per-domain, --copies, --objects-per-shard, --rate,"
                + " --duration-ms and --flood-interval-ms must be positive, and"
                + " --cpu-slowdown must not be negative");
      }
      List<Attack> attacks = new ArrayList<>();
      for (String behavior : behaviors) {
        if (!behavior.equals(Attack.NO_BEHAVIOR)) {
          Attack.listBehaviorNames(behavior).forEach(Behaviors::checkName);
        }
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
          attacks.add(
              new Attack(
                  behavior,
                  domainCount,
                  hostsPerDomain,
                  groupSize,
                  Collections.nCopies(copyCount, hostileMemberCounts).stream()
                      .flatMap(List::stream)
                      .toList(),
                  withFaults,
                  seed,
                  new Attack.Conditions(
                      requestsPerSecond, durationMs, cpuSlowdown, floodIntervalMs, interruption)));
        }
      }
      return attacks;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  private static String formatResult(Attack attack, RunResult result) {
    StringBuilder line =
        new StringBuilder("%-16s seed %d".formatted(attack.behavior(), attack.seed()));
    for (String name : PRINTED_COUNTS) {
      if (result.counts().get(name) instanceof Long count) {
        line.append(' ').append(name).append('=').append(count);
      }
    }
    Throwable failure = result.failure();
    return line
        + (failure == null
            ? " passed"
            : " FAILED "
                + result.getFailureKind()
                + ": "
                + String.valueOf(failure.getMessage()).replaceAll("\\s+", " "));
  }
}
