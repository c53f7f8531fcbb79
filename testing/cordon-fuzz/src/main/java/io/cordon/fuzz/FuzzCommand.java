package io.cordon.fuzz;

import io.cordon.protocol.files.StandardOutput;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command {@code bin/cordon-fuzz}. */
@Command(
    name = "cordon-fuzz",
    description = "Fuzz Cordon's decoders. The exit code is 1 if there is a finding.",
    showDefaultValues = true)
public final class FuzzCommand implements Callable<Integer> {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  private boolean helpRequested;

  @Option(names = "--targets", split = ",", description = "Some of ${COMPLETION-CANDIDATES}.")
  private List<Target> targets = List.of(Target.values());

  @Option(names = "--seconds", description = "Duration of each target.")
  private long seconds = 30;

  @Option(names = "--first-seed", description = "Cases have consecutive seeds from this one.")
  private long firstSeed;

  @Option(names = "--cases", description = "Largest number of cases of each target.")
  private long caseCount = Long.MAX_VALUE;

  @Option(names = "--threads", description = "Number of cases that run at once.")
  private int threadCount = 4;

  @Option(
      names = "--jazzer",
      paramLabel = "DIR",
      description =
          "Let Jazzer guide the single-input targets on one thread, with its corpus and findings in DIR.")
  private @Nullable Path jazzerDirectory;

  @Option(
      names = "--write-vectors",
      paramLabel = "DIR",
      description = "Write the record test vectors to DIR instead of fuzzing.")
  private @Nullable Path vectorDirectory;

  public static void main(String[] arguments) {
    StandardOutput.exitProcess(
        new CommandLine(new FuzzCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (vectorDirectory != null) {
      VectorFiles.writeFiles(vectorDirectory);
      return 0;
    }
    boolean passed = true;
    for (Target target : targets) {
      passed &=
          jazzerDirectory == null || target.longRunning
              ? runSeeds(target)
              : runJazzer(target, jazzerDirectory);
    }
    return passed ? 0 : 1;
  }

  private boolean runSeeds(Target target) throws Exception {
    FuzzRun run = new FuzzRun(target);
    run.runSeeds(firstSeed, caseCount, seconds, threadCount);
    run.findings.forEach(
        (kind, finding) -> {
          System.out.printf(
              "%s: repeat with --targets %s --first-seed %d --cases 1%n",
              kind, target, finding.seed());
          finding.cause().printStackTrace(System.out);
        });
    System.out.printf("%s: %d kinds of finding, %s%n", target, run.findings.size(), run.counts);
    return run.findings.isEmpty();
  }

  private boolean runJazzer(Target target, Path directory)
      throws IOException, InterruptedException {
    Path corpus =
        Files.createDirectories(directory.resolve(target.name().toLowerCase(Locale.ROOT)))
            .toAbsolutePath();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-XX:+EnableDynamicAgentLoading",
            "-cp",
            System.getProperty("java.class.path"),
            "com.code_intelligence.jazzer.Jazzer",
            "--target_class=" + JazzerTarget.class.getName(),
            "--target_args=" + target,
            "--instrumentation_includes=io.cordon.**",
            "--instrumentation_excludes=io.cordon.fuzz.**:io.cordon.protocol.proto.**",
            // On JDK 25 this hook throws while Netty initializes.
            "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.UnsafeSanitizer",
            "-max_total_time=" + seconds,
            "-timeout=20",
            "-len_control=0",
            "-max_len=256",
            "-rss_limit_mb=4096",
            corpus.toString()));
    return new ProcessBuilder(command).directory(directory.toFile()).inheritIO().start().waitFor()
        == 0;
  }
}
