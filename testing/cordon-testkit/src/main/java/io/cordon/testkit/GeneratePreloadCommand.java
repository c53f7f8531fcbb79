package io.cordon.testkit;

import io.cordon.testkit.files.InputException;
import io.cordon.testkit.generate.Population;
import io.cordon.testkit.preload.Preload;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "generate-preload",
    description = "Compute the state roots of objects that start with prescriptions.",
    sortOptions = false)
final class GeneratePreloadCommand implements Callable<Integer> {
  @Option(
      names = "--prescriptions",
      required = true,
      paramLabel = "N",
      description = "Stored prescriptions.")
  int prescriptionCount;

  @Option(names = "--objects", required = true, paramLabel = "N", description = "Objects.")
  int objectCount;

  @Option(names = "--pharmacies", required = true, paramLabel = "P", description = "Clients.")
  int pharmacyCount;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Mixin DirectoryOptions outputDirectory;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    InputException.requireAtLeast("--objects", objectCount, 1);
    Population population = new Population(prescriptionCount, pharmacyCount, seed, true);
    Preload.generatePreload(population, objectCount, outputDirectory.path);
    output.printProgress("wrote " + outputDirectory.path.resolve(Preload.FILE_NAME));
    return 0;
  }
}
