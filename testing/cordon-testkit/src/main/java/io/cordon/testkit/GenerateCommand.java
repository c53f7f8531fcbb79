package io.cordon.testkit;

import io.cordon.testkit.generate.TraceGenerator;
import io.cordon.testkit.preload.Preload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "generate", description = "Write a skewed, realistic trace.jsonl.")
final class GenerateCommand implements Callable<Integer> {
  @Option(names = "--rate", required = true, paramLabel = "R", description = "Requests a second.")
  double rate;

  @Option(names = "--seconds", required = true, paramLabel = "S", description = "Duration.")
  double seconds;

  @Option(
      names = "--pharmacies",
      paramLabel = "P",
      description = "Clients. Default: ${DEFAULT-VALUE}.")
  int pharmacyCount = 100;

  @Option(
      names = "--prescriptions",
      paramLabel = "N",
      description = "Population for the Zipf 0.99 draw. Default: ${DEFAULT-VALUE}.")
  int prescriptionCount = 20_000;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--preload",
      paramLabel = "DIR",
      description =
          "Use the output of generate-preload instead of --pharmacies and --prescriptions.")
  @Nullable Path preloadDirectory;

  @Option(
      names = "--ramp-seconds",
      paramLabel = "S",
      description = "Raise the rate from 0 during this part of --seconds. Default: 0.")
  double rampSeconds;

  @Option(
      names = "--undo-percent",
      paramLabel = "N",
      description =
          "The share of requests in which a registering client cancels, reinstates or reverses. Default: 0.")
  int undoPercent;

  @Option(
      names = "--options-percent",
      paramLabel = "N",
      description =
          "The share of requests that are partial fills, completions, overrides or transfers. Default: 0.")
  int optionsPercent;

  @Mixin DirectoryOptions outputDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    TraceGenerator generator =
        preloadDirectory != null
            ? new TraceGenerator(
                rate, seconds, Preload.readPreload(preloadDirectory).population(), seed)
            : new TraceGenerator(
                new TraceGenerator.Settings(rate, seconds, pharmacyCount, prescriptionCount, seed));
    generator.setUndoPercent(undoPercent);
    generator.setOptionsPercent(optionsPercent);
    generator.setRampSeconds(rampSeconds);
    Path file = Files.createDirectories(outputDirectory.path).resolve("trace.jsonl");
    output.printWrittenFile(file, generator.writeTrace(file));
    return 0;
  }
}
