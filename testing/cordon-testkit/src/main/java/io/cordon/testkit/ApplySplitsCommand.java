package io.cordon.testkit;

import io.cordon.client.CordonClient;
import io.cordon.protocol.proto.Genesis;
import io.cordon.testkit.files.FaultFile;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.scenario.ShardSplitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "apply-splits",
    description = "Submit the split lines of a fault schedule to a running cluster.",
    sortOptions = false)
final class ApplySplitsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(names = "--faults", required = true, paramLabel = "FILE", description = "The schedule.")
  Path faultFile;

  @Option(
      names = "--start-ms",
      required = true,
      paramLabel = "MS",
      description = "The Unix time of at_ms 0.")
  long startMs;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Genesis genesis = cluster.readGenesis();
    try (CordonClient client = CordonClient.connect(genesis)) {
      client.startTracking();
      new ShardSplitter(client, cluster.getDirectory())
          .runSchedule(
              FaultFile.readFaults(faultFile, genesis), startMs * HistoryClock.NANOS_PER_MILLI);
    }
    output.printProgress("the log has accepted every split");
    return 0;
  }
}
