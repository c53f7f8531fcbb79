package io.cordon.testkit.scenario;

import io.cordon.testkit.check.HistoryChecker;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.files.FaultFile;
import io.cordon.testkit.files.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The inputs of a {@link Scenario}, and the options of the {@code scenario} command. */
public final class ScenarioOptions {
  @Option(names = "--domains", required = true, paramLabel = "N", description = "Security domains.")
  public int domainCount;

  @Option(names = "--hosts-per-domain", paramLabel = "N", description = "Default: 1.")
  public int hostsPerDomain = 1;

  @Option(names = "--objects", required = true, paramLabel = "N", description = "Objects.")
  public int objectCount;

  @Option(names = "--shards", paramLabel = "N", description = "Default: as for cordon init.")
  public @Nullable Integer shardCount;

  @Option(
      names = "--replicas",
      required = true,
      split = ",",
      paramLabel = "N",
      description = "Group size. Objects cycle through a list such as 5,6,7.")
  public List<Integer> replicaCounts;

  @Option(
      names = "--trace",
      required = true,
      paramLabel = "FILE",
      description = "Requests to send.")
  public Path traceFile;

  @Option(names = "--faults", paramLabel = "FILE", description = "Faults to inject.")
  public @Nullable Path faultFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Output directory.")
  public Path outputDirectory;

  @Option(
      names = "--pin-domain",
      paramLabel = "NAME",
      description = "Give this domain a replica of every object.")
  public List<String> pinnedDomains = new ArrayList<>();

  @Option(
      names = "--service-jar",
      paramLabel = "FILE",
      description = "Run the prescription service from this jar. Default: the built-in service.")
  public @Nullable Path serviceJar;

  @Option(
      names = "--parameter",
      paramLabel = "NAME=VALUE",
      description = "Override a genesis parameter, such as round_interval_ms=25.")
  public Map<String, Integer> parameters = new LinkedHashMap<>();

  @Option(
      names = "--manager-jvm-option",
      paramLabel = "OPTION",
      description = "Add a JVM option to every manager.")
  public List<String> managerJvmOptions = new ArrayList<>();

  @Option(
      names = "--adversary-option",
      paramLabel = "OPTION",
      description = "Add an option to every adversary, such as --flood-interval-ms=100.")
  public List<String> adversaryOptions = new ArrayList<>();

  @Option(
      names = "--read-back",
      paramLabel = "N",
      description = "Read at most N written prescriptions at the end. Default: ${DEFAULT-VALUE}.")
  public int readBackLimit = 100_000;

  @Option(
      names = "--max-outstanding",
      paramLabel = "N",
      description = "Skip a timed request that is due while N have no outcome. Default: no limit.")
  public int maxOutstanding = Integer.MAX_VALUE;

  @Option(names = "--search-budget", paramLabel = "STEPS", description = "As for check.")
  public long searchBudget = HistoryChecker.DEFAULT_SEARCH_BUDGET;

  @Option(
      names = "--memory-interval",
      paramLabel = "S",
      description =
          "Every S seconds, force a full collection in each manager and append its live heap to memory.jsonl.")
  public int memoryIntervalSeconds;

  @Option(
      names = "--disk-mib",
      paramLabel = "N",
      description = "Put each host's data on a tmpfs of N MiB. Default: the output's file system.")
  public int diskMib;

  @Option(names = "--keep-data", description = "Keep the managers' data after a run that passes.")
  public boolean keepData;

  @Option(
      names = "--hold",
      description = "After the audit, keep the cluster running until standard input ends.")
  public boolean hold;

  @Mixin public PortOptions ports = new PortOptions();

  void validateOptions() {
    ports.validatePorts();
    InputException.requireAtLeast("--domains", domainCount, 1);
    InputException.requireAtLeast("--hosts-per-domain", hostsPerDomain, 1);
    InputException.requireAtLeast("--objects", objectCount, 1);
    InputException.requireAtLeast("--max-outstanding", maxOutstanding, 1);
    InputException.requireAtLeast("--read-back", readBackLimit, 0);
    InputException.requireAtLeast("--memory-interval", memoryIntervalSeconds, 0);
    InputException.requireAtLeast("--disk-mib", diskMib, 0);
    InputException.requireAtLeast("--search-budget", (double) searchBudget, 1);
    if (Math.max(domainCount, hostsPerDomain) > LoopbackSubnet.MAX_INDEX_COUNT) {
      throw new InputException(
          "--domains and --hosts-per-domain must be at most " + LoopbackSubnet.MAX_INDEX_COUNT);
    }
    for (int replicaCount : replicaCounts) {
      if (replicaCount < 1 || replicaCount > domainCount) {
        throw new InputException(
            "--replicas must be from 1 to --domains (%d), got %d"
                .formatted(domainCount, replicaCount));
      }
    }
  }

  /** Validates the options and reads the fault schedule. */
  public List<Fault> readFaults() throws IOException {
    validateOptions();
    Map<String, List<String>> hostsByDomain = new LinkedHashMap<>();
    for (int domain = 0; domain < domainCount; domain++) {
      String name = "d%02d".formatted(domain);
      hostsByDomain.put(
          name,
          IntStream.range(0, hostsPerDomain)
              .mapToObj(host -> "%s-h%02d".formatted(name, host))
              .toList());
    }
    return faultFile == null ? List.of() : FaultFile.readFaults(faultFile, hostsByDomain);
  }
}
