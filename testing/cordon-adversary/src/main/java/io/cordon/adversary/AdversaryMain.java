package io.cordon.adversary;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.cordon.manager.BackgroundPriority;
import io.cordon.manager.HostDirectory;
import io.cordon.manager.Manager;
import io.cordon.protocol.files.KeyFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a compromised manager with the keys and data of one host of a test cluster. */
@Command(name = "cordon-adversary", description = "Runs a compromised manager, for tests.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public final class AdversaryMain implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(AdversaryMain.class);
  private static final long FILE_INTERVAL_MS = 200;

  private final AttackCounters counters = new AttackCounters();
  private final ObjectMapper mapper = new ObjectMapper();

  private volatile boolean started;

  @Spec CommandSpec spec;

  @Option(names = "--config", required = true, description = "The host directory.")
  Path hostDirectory;

  @Option(
      names = "--behavior",
      required = true,
      split = ",",
      description = "The behaviors, separated by commas.")
  List<String> behaviorNames;

  @Option(
      names = "--coalition",
      description = "A file with the directory of one colluding host per line. It is read again.")
  @Nullable Path coalitionFile;

  @Option(names = "--report", description = "A JSON file for the counters. It is kept current.")
  @Nullable Path reportFile;

  @Option(
      names = "--flood-interval-ms",
      description = "The interval between two bursts of a flood. Default: ${DEFAULT-VALUE}.")
  long floodIntervalMs = 10;

  @Option(
      names = "--dial-rate",
      description = "Further hosts that a flood addresses a second. Default: ${DEFAULT-VALUE}.")
  int dialRate = 100_000;

  @Option(
      names = "--attack-on-stdin",
      description = "Acts as a correct manager until a line arrives on stdin.")
  boolean attackOnStdin;

  @Option(
      names = "--attack-at-ms",
      description = "Acts as a correct manager until this Unix time in milliseconds.")
  long attackAtMs;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] arguments) {
    BackgroundPriority.lowerPriority();
    System.exit(new CommandLine(new AdversaryMain()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (dialRate < 1) {
      throw new ParameterException(
          spec.commandLine(), "--dial-rate must be positive, got " + dialRate);
    }
    try {
      behaviorNames.forEach(Behaviors::checkName);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    try {
      HostDirectory directory = HostDirectory.readDirectory(hostDirectory);
      writeReport(directory);
      runAttack(directory);
      return 0;
    } catch (IOException e) {
      spec.commandLine().getErr().println("error: " + e.getMessage());
      return 1;
    }
  }

  private void runAttack(HostDirectory directory) throws IOException {
    Coalition coalition = new Coalition(directory.getCluster());
    coalition.addHost(
        directory.getConfig().host(),
        KeyFile.readKey(hostDirectory.resolve(HostDirectory.KEY_FILE_NAME)).privateKey());
    CoalitionFile colluders =
        coalitionFile == null
            ? null
            : new CoalitionFile(coalitionFile, directory.getCluster(), coalition);
    if (attackOnStdin) {
      if (colluders != null && coalitionFile != null && Files.exists(coalitionFile)) {
        colluders.loadNewHosts();
      }
      Thread.ofPlatform().daemon().start(() -> startAttackOnInput(coalition, colluders));
    } else {
      startAttack(coalition, colluders);
    }
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleWithFixedDelay(
              () -> refreshFiles(directory, colluders),
              FILE_INTERVAL_MS,
              FILE_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
      Manager.runManager(
          directory,
          (context, services) -> {
            DialLimiter limiter = new DialLimiter(context, dialRate);
            return new CompromisedNode(
                limiter.createNodeContext(),
                services,
                directory.getInitialStates(),
                Behaviors.createBehaviors(
                    behaviorNames,
                    limiter.createBehaviorContext(),
                    coalition,
                    counters,
                    floodIntervalMs,
                    () -> started && System.currentTimeMillis() >= attackAtMs));
          });
    }
    writeReport(directory);
  }

  private void startAttackOnInput(Coalition coalition, @Nullable CoalitionFile colluders) {
    try {
      if (readStartLine()) {
        startAttack(coalition, colluders);
      }
    } catch (IOException e) {
      LOG.error("cannot start the attack", e);
    }
  }

  /** Colluders take their common start time from the coalition file. */
  private void startAttack(Coalition coalition, @Nullable CoalitionFile colluders)
      throws IOException {
    if (colluders != null) {
      colluders.loadNewHosts();
    }
    coalition.setStartTimeMs(
        Math.max(
            attackAtMs,
            coalitionFile == null
                ? System.currentTimeMillis()
                : Files.getLastModifiedTime(coalitionFile).toMillis()));
    started = true;
  }

  private void refreshFiles(HostDirectory directory, @Nullable CoalitionFile colluders) {
    try {
      writeReport(directory);
      if (started && colluders != null) {
        colluders.loadNewHosts();
      }
    } catch (IOException e) {
      LOG.warn("cannot write the report or read the coalition", e);
    }
  }

  /** Replaces the report atomically, because the process usually ends with SIGKILL. */
  private void writeReport(HostDirectory directory) throws IOException {
    if (reportFile != null) {
      var report = mapper.createObjectNode().put("host", directory.getConfig().hostName());
      report.putPOJO("counters", counters.getCounts());
      report.putPOJO(
          "required_counters",
          behaviorNames.stream()
              .flatMap(name -> Behaviors.listRequiredCounters(name).stream())
              .toList());
      Path temporaryFile = reportFile.resolveSibling(reportFile.getFileName() + ".tmp");
      Files.write(temporaryFile, mapper.writeValueAsBytes(report));
      Files.move(temporaryFile, reportFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static boolean readStartLine() throws IOException {
    return new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine()
        != null;
  }
}
