package io.cordon.testkit.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.cordon.client.CordonClient;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Parameters;
import io.cordon.setup.ClusterDirectory;
import io.cordon.setup.ClusterInitializer;
import io.cordon.setup.ClusterSpec;
import io.cordon.setup.Endpoint;
import io.cordon.setup.ServiceSpec;
import io.cordon.testkit.check.CheckResult;
import io.cordon.testkit.check.HistoryChecker;
import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.files.Fault;
import io.cordon.testkit.files.InputException;
import io.cordon.testkit.files.TraceRequest;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.load.HistoryWriter;
import io.cordon.testkit.load.LoadRunner;
import io.cordon.testkit.load.RequestSender;
import io.cordon.testkit.load.Shard;
import io.cordon.testkit.report.ClusterAudit;
import io.cordon.testkit.report.ManagementHistory;
import io.cordon.testkit.report.ProcessUsage;
import io.cordon.testkit.report.Report;
import io.cordon.testkit.report.ReportBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a local cluster, replays a trace and faults, checks the promises, and stops everything.
 */
public final class Scenario {
  private static final long START_TIMEOUT_MS = 180_000;

  /** A trace may put its whole load on one pharmacy, which must not count as a flood. */
  private static final int CLIENT_RATE_LIMIT = 1_000_000;

  private final ScenarioOptions options;
  private final Consumer<String> progress;
  private final Path output;

  public Scenario(ScenarioOptions options, Consumer<String> progress) {
    this.options = options;
    this.progress = progress;
    this.output = options.outputDirectory.toAbsolutePath();
  }

  /** Runs the scenario and writes its files. Partitions need {@link NetworkNamespace}. */
  public Report runScenario() throws IOException, InterruptedException {
    List<Fault> faults = options.readFaults();
    List<TraceRequest> trace = TraceRequest.readTrace(options.traceFile);
    PacketFilter filter =
        NetworkNamespace.isNeeded(options)
            ? PacketFilter.createFilter(options.ports.getHttpPort())
            : null;
    clearOutputDirectory();
    try (LoopbackSubnet subnet = LoopbackSubnet.reserveSubnet(options.ports.getLockPort())) {
      ClusterDirectory directory = initializeCluster(subnet, trace);
      Files.copy(directory.getGenesisFile(), output.resolve("genesis.json"));
      Genesis genesis = directory.readGenesis();
      Report report = runCluster(directory, genesis, trace, faults, filter);
      report.writeReport(output);
      if (report.getExitCode() == 0 && !options.keepData) {
        DataDirectories.deleteTree(output.resolve("cluster/old-disks"));
        for (Host host : genesis.getMembership().getHostsList()) {
          DataDirectories.deleteTree(directory.getHostDirectory(host.getName()).resolve("data"));
        }
      }
      return report;
    }
  }

  private Report runCluster(
      ClusterDirectory directory,
      Genesis genesis,
      List<TraceRequest> trace,
      List<Fault> faults,
      @Nullable PacketFilter filter)
      throws IOException, InterruptedException {
    Observations observed;
    List<JsonNode> adversaryReports;
    FaultInjector injector;
    try (ClusterProcesses cluster =
            new ClusterProcesses(
                directory,
                genesis,
                options.managerJvmOptions,
                options.adversaryOptions,
                output.resolve("cluster/adversaries"));
        CordonClient client = CordonClient.connect(genesis)) {
      injector =
          new FaultInjector(cluster, faults, filter, output.resolve("cluster/old-disks"), progress);
      injector.prepareDisks(options.diskMib);
      injector.installAdversaries();
      progress.accept("starting " + cluster.getHosts().size() + " managers");
      cluster.startHosts(cluster.getHosts());
      observed = observeCluster(cluster, client, directory, genesis, trace, injector);
      if (options.hold) {
        progress.accept("holding the cluster until standard input ends");
        System.in.transferTo(OutputStream.nullOutputStream());
      }
      cluster.killHosts(cluster.getHosts());
      injector.releaseDisks();
      adversaryReports = cluster.readAdversaryReports();
    }
    progress.accept("checking the history");
    List<HistoryEntry> entries =
        HistoryEntry.readHistories(List.of(output.resolve("history.jsonl")));
    ReportBuilder builder = new ReportBuilder(entries, options.objectCount);
    builder.addFindings(new HistoryChecker(genesis, 0, options.searchBudget).checkHistory(entries));
    builder.addFindings(observed.findings());
    if (observed.history() != null) {
      builder.addManagement(observed.history(), injector.getAppliedFaults());
    }
    builder.setUsage(observed.usage());
    builder.setRun(new Report.Run(observed.maxSendLagMs(), observed.readBack(), adversaryReports));
    return builder.buildReport();
  }

  /** What must be collected while the cluster runs. */
  private record Observations(
      double maxSendLagMs,
      LoadRunner.ReadBack readBack,
      ProcessUsage usage,
      @Nullable ManagementHistory history,
      CheckResult findings) {}

  private Observations observeCluster(
      ClusterProcesses cluster,
      CordonClient client,
      ClusterDirectory directory,
      Genesis genesis,
      List<TraceRequest> trace,
      FaultInjector injector)
      throws IOException, InterruptedException {
    try (HistoryWriter writer = new HistoryWriter(output.resolve("history.jsonl"));
        UsageMonitor monitor = new UsageMonitor(cluster);
        MemorySampler memory = new MemorySampler(cluster, output.resolve("memory.jsonl"))) {
      LoadRunner load =
          new LoadRunner(
              RequestSender.createSender(client, directory, trace),
              writer,
              trace,
              options.objectCount,
              Shard.WHOLE);
      waitUntilServing(cluster, client);
      progress.accept("preloading " + load.getPreloadCount() + " requests");
      load.runPreload();
      injector.copyOldDisks();
      progress.accept("sending " + load.getTimedCount() + " timed requests");
      memory.startSampling(options.memoryIntervalSeconds);
      double maxSendLagMs =
          runTimedPhase(load, injector, new ShardSplitter(client, directory), monitor);
      progress.accept("waiting for recoveries");
      LivenessChecker liveness = new LivenessChecker(cluster, injector, genesis);
      liveness.waitForRecoveries(client);
      long endNs = HistoryClock.getTimeNs();
      progress.accept("reading back what was written");
      LoadRunner.ReadBack readBack = load.runReadBack(options.readBackLimit, null);
      CheckResult findings = new CheckResult();
      ManagementHistory history =
          new ClusterAudit(client, genesis, directory, output).auditCluster(findings);
      findings.addAll(liveness.checkLiveness(history, readBack, endNs));
      return new Observations(maxSendLagMs, readBack, monitor.getUsage(), history, findings);
    }
  }

  private double runTimedPhase(
      LoadRunner load, FaultInjector injector, ShardSplitter splitter, UsageMonitor monitor)
      throws IOException, InterruptedException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      monitor.startMeasurement();
      long startNs = HistoryClock.getTimeNs();
      Future<?> schedule =
          executor.submit(
              () -> {
                injector.runSchedule(startNs);
                return null;
              });
      Future<?> splits =
          executor.submit(
              () -> {
                splitter.runSchedule(injector.getSchedule(), startNs);
                return null;
              });
      double maxSendLagMs = load.runTimed(startNs, options.maxOutstanding);
      monitor.finishMeasurement();
      schedule.get();
      splits.get();
      return maxSendLagMs;
    } catch (ExecutionException e) {
      throw new IOException("a fault could not be applied: " + e.getMessage(), e);
    } finally {
      executor.shutdownNow();
    }
  }

  /** Waits in short steps, so that a manager that cannot start fails the run at once. */
  private static void waitUntilServing(ClusterProcesses cluster, CordonClient client)
      throws IOException, InterruptedException {
    long deadlineNs = HistoryClock.addMillis(HistoryClock.getTimeNs(), START_TIMEOUT_MS);
    while (cluster.getUnexpectedExits().isEmpty()) {
      try {
        client.waitUntilServing(5_000);
        return;
      } catch (IOException e) {
        if (HistoryClock.getTimeNs() > deadlineNs) {
          throw new IOException(
              "the cluster did not start in " + START_TIMEOUT_MS + " ms: " + e.getMessage(), e);
        }
      }
    }
    LocalHost host = cluster.getUnexpectedExits().getFirst().host();
    throw new IOException("the manager of " + host.getName() + " exited; see " + host.logFile);
  }

  private ClusterDirectory initializeCluster(LoopbackSubnet subnet, List<TraceRequest> trace)
      throws IOException {
    int clientCount = trace.stream().mapToInt(TraceRequest::pharmacy).max().orElse(0) + 1;
    try {
      ClusterSpec spec =
          ClusterSpec.createLoopback(
              options.domainCount,
              options.hostsPerDomain,
              options.objectCount,
              options.replicaCounts,
              clientCount);
      if (options.shardCount != null) {
        spec.setShardCount(options.shardCount);
      }
      if (options.serviceJar != null) {
        spec.setService(ServiceSpec.readJar(options.serviceJar));
      }
      spec.setClientRateLimit(CLIENT_RATE_LIMIT);
      spec.addMaintenanceClients();
      spec.setPinnedDomains(options.pinnedDomains);
      spec.setParameters(overrideParameters(spec.getParameters(), options.parameters));
      spec.setEndpoints(
          (domain, host) ->
              new Endpoint(
                  subnet.getAddress(domain, host),
                  options.ports.getPeerPort(),
                  options.ports.getHttpPort()));
      return ClusterInitializer.initializeCluster(spec, output.resolve("cluster"));
    } catch (IllegalArgumentException e) {
      throw new InputException("the cluster is not valid: " + e.getMessage());
    }
  }

  /** Applies the values of {@code --parameter}. */
  public static Parameters overrideParameters(Parameters defaults, Map<String, Integer> overrides) {
    Parameters.Builder parameters = defaults.toBuilder();
    overrides.forEach(
        (name, value) -> {
          FieldDescriptor field = Parameters.getDescriptor().findFieldByName(name);
          if (field == null || !ClusterSpec.PARAMETER_FIELDS.contains(field) || value < 0) {
            throw new InputException(
                "--parameter needs a value from 0 and one of the names %s, got %s=%d"
                    .formatted(
                        ClusterSpec.PARAMETER_FIELDS.stream()
                            .map(FieldDescriptor::getName)
                            .toList(),
                        name,
                        value));
          }
          parameters.setField(field, value);
        });
    return parameters.build();
  }

  /** Removes an earlier scenario's results, and refuses to overwrite files that are not those. */
  private void clearOutputDirectory() throws IOException {
    Path marker = output.resolve(".cordon-scenario");
    for (String name :
        List.of(
            "cluster",
            "epochs.json",
            "exclusions",
            "genesis.json",
            "history.jsonl",
            "management.txt",
            "memory.jsonl",
            "report.json")) {
      if (Files.exists(marker)) {
        DataDirectories.deleteTree(output.resolve(name));
      } else if (Files.exists(output.resolve(name))) {
        throw new InputException(
            "--output "
                + output
                + " has a '"
                + name
                + "' that no scenario wrote; choose another directory");
      }
    }
    Files.createDirectories(output);
    Files.writeString(marker, "");
  }
}
