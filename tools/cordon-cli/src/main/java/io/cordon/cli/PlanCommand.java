package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.cluster.state.Placement;
import io.cordon.cluster.state.RequiredHolders;
import io.cordon.manager.ClusterFiles;
import io.cordon.operations.plan.PlanReport;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.GenesisBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "plan",
    sortOptions = false,
    description =
        "Show placement, spare capacity, and what k compromised domains could do. It needs no cluster.")
final class PlanCommand implements Callable<Integer> {
  @Mixin SpecOptions specOptions;

  @Option(
      names = "--genesis",
      paramLabel = "FILE",
      description = "Plan an existing genesis file instead.")
  @Nullable Path genesisFile;

  @Option(
      names = {"-k", "--compromised"},
      paramLabel = "K",
      description = "Show only this number of compromised domains. Default: 1 to f.")
  @Nullable Integer coalitionSize;

  @Option(
      names = "--exhaustive",
      description = "Enumerate every coalition even where that takes minutes.")
  boolean exhaustive;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, InvalidMessageException {
    if (genesisFile != null
        && (specOptions.specFile != null
            || specOptions.hasCountOptions()
            || specOptions.shardCount != null)) {
      throw new IllegalArgumentException("--genesis cannot be combined with a spec");
    }
    Genesis genesis =
        genesisFile != null
            ? ClusterFiles.readIdentity(genesisFile).getGenesis()
            : GenesisBuilder.buildGenesis(specOptions.readSpec(/* readsService= */ true)).genesis();
    Roster roster = new Roster(genesis.getMembership());
    if (coalitionSize != null && (coalitionSize < 1 || coalitionSize > roster.getDomainCount())) {
      throw new IllegalArgumentException(
          "--compromised is %d, expected 1 to %d"
              .formatted(coalitionSize, roster.getDomainCount()));
    }
    List<Integer> sizes =
        coalitionSize != null
            ? List.of(coalitionSize)
            : IntStream.rangeClosed(1, Math.max(1, roster.getMaxFaulty())).boxed().toList();
    ObjectNode report =
        new PlanReport(roster, Placement.createPlacement(genesis)).buildReport(sizes, exhaustive);
    ArrayNode warnings = report.withArrayProperty("warnings");
    RequiredHolders.describeWaiver(genesis).ifPresent(warnings::add);
    output.printReport(report, PlanReport.formatReport(report));
    return CordonCommand.EXIT_SUCCESS;
  }
}
