package io.cordon.testkit;

import io.cordon.protocol.proto.Host;
import io.cordon.testkit.distributed.MetricsRecorder;
import io.cordon.testkit.files.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "monitor",
    description = "Record every host's /metrics in metrics.jsonl.",
    sortOptions = false)
final class MonitorCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--seconds", required = true, paramLabel = "S", description = "Duration.")
  double seconds;

  @Option(
      names = "--interval-ms",
      paramLabel = "MS",
      description = "Time between scrapes of a host. Default: ${DEFAULT-VALUE}.")
  int intervalMs = 3_000;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Output directory.")
  Path outputDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InputException.requireAtLeast("--seconds", seconds, 1);
    InputException.requireAtLeast("--interval-ms", intervalMs, 100);
    List<Host> hosts = cluster.readGenesis().getMembership().getHostsList();
    Path file = Files.createDirectories(outputDirectory).resolve("metrics.jsonl");
    output.printWrittenFile(file, MetricsRecorder.recordMetrics(hosts, intervalMs, seconds, file));
    return 0;
  }
}
