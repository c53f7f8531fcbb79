package io.cordon.testkit;

import io.cordon.testkit.generate.FaultGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "generate-faults",
    description =
        "Write a random faults.jsonl of honest faults that impair at most f domains at a time.")
final class GenerateFaultsCommand implements Callable<Integer> {
  @Option(names = "--domains", required = true, paramLabel = "N", description = "At least 4.")
  int domainCount;

  @Option(
      names = "--hosts-per-domain",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}.")
  int hostsPerDomain = 1;

  @Option(names = "--seconds", required = true, paramLabel = "S", description = "Duration.")
  double seconds;

  @Option(
      names = "--mean-gap-ms",
      paramLabel = "MS",
      description = "Time between faults. Default: ${DEFAULT-VALUE}.")
  int meanGapMs = 5_000;

  @Option(
      names = "--recovery-ms",
      paramLabel = "MS",
      description =
          "How long a domain counts as impaired after its fault ends. Default: ${DEFAULT-VALUE}.")
  int recoveryMs = 10_000;

  @Option(
      names = "--no-partitions",
      description = "Leave out partitions, which need a network namespace.")
  boolean omitPartitions;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Mixin DirectoryOptions outputDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    FaultGenerator generator =
        new FaultGenerator(
            new FaultGenerator.Settings(
                domainCount,
                hostsPerDomain,
                seconds,
                meanGapMs,
                recoveryMs,
                !omitPartitions,
                seed));
    Path file = Files.createDirectories(outputDirectory.path).resolve("faults.jsonl");
    output.printWrittenFile(file, generator.writeFaults(file));
    return 0;
  }
}
