package io.cordon.testkit.demo;

import io.cordon.cli.CordonCommand;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.ClusterInitializer;
import io.cordon.testkit.generate.TraceGenerator;
import io.cordon.testkit.report.Report;
import io.cordon.testkit.scenario.PortOptions;
import io.cordon.testkit.scenario.Scenario;
import io.cordon.testkit.scenario.ScenarioOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one small scenario and prints its certified history. */
@Command(
    name = "demo",
    description =
        "Start a local cluster, compromise a host under load, show its exclusion and replacement, verify the record, and stop.")
public final class DemoCommand implements Callable<Integer> {
  private static final int DOMAIN_COUNT = 7;
  private static final int OBJECT_COUNT = 4;
  private static final int REPLICA_COUNT = 5;
  private static final int REQUESTS_PER_SECOND = 40;
  private static final int LOAD_SECONDS = 15;
  private static final int PHARMACY_COUNT = 20;
  private static final int PRESCRIPTION_COUNT = 200;
  private static final int COMPROMISE_AT_MS = 6_000;
  private static final String TARGET_DOMAIN = "d03";

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Where to keep the results. Default: a new temporary directory.")
  @Nullable Path outputDirectory;

  @Mixin PortOptions ports;
  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = command.commandLine().getOut();
    Path directory =
        outputDirectory != null ? outputDirectory : Files.createTempDirectory("cordon-demo-");
    ClusterInitializer.checkEmptyDirectory(directory);
    output.printf(
        "1. Run %d domains and %d objects of %d replicas, at %d requests a second.%n"
            + "   After %d s, %s-h00 is replaced by a binary that signs wrong results.%n",
        DOMAIN_COUNT,
        OBJECT_COUNT,
        REPLICA_COUNT,
        REQUESTS_PER_SECOND,
        COMPROMISE_AT_MS / 1000,
        TARGET_DOMAIN);
    Report report =
        new Scenario(prepareScenario(directory), line -> output.println("   " + line))
            .runScenario();

    output.printf("%n2. What the managers decided, from the certified history:%n");
    Genesis genesis = GenesisFile.readGenesis(directory.resolve(GenesisFile.FILE_NAME));
    HistoryFormatter.describeHistory(genesis, directory.resolve("management.txt"))
        .forEach(line -> output.println("   " + line));

    output.printf(
        "%n3. What the clients saw, checked against one sequential history per object:%n");
    StringWriter summary = new StringWriter();
    report.printSummary(new PrintWriter(summary));
    summary.toString().lines().forEach(line -> output.println("   " + line));

    output.printf("%n4. With the cluster stopped, verify the exported exclusion record:%n");
    boolean verified = verifyRecord(output, directory);
    boolean replaced =
        report.management() != null
            && !report.management().recoveries().isEmpty()
            && report.management().recoveries().stream()
                .allMatch(recovery -> recovery.recoveryMs() != null);
    boolean passed = verified && replaced && report.getExitCode() == 0;
    output.printf(
        "%n%s Results and logs are in %s%n", passed ? "Done." : "THE DEMO FAILED.", directory);
    return passed ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private ScenarioOptions prepareScenario(Path directory) throws IOException {
    ScenarioOptions options = new ScenarioOptions();
    options.ports = ports;
    options.domainCount = DOMAIN_COUNT;
    options.objectCount = OBJECT_COUNT;
    options.replicaCounts = List.of(REPLICA_COUNT);
    options.pinnedDomains = List.of(TARGET_DOMAIN);
    options.outputDirectory = Files.createDirectories(directory);
    options.traceFile = directory.resolve("trace.jsonl");
    // Seven short-lived JVMs share a few cores, so they do not spend them on the optimizing
    // compiler.
    options.managerJvmOptions = List.of("-XX:TieredStopAtLevel=1");
    new TraceGenerator(
            new TraceGenerator.Settings(
                REQUESTS_PER_SECOND, LOAD_SECONDS, PHARMACY_COUNT, PRESCRIPTION_COUNT, 1))
        .writeTrace(options.traceFile);
    options.faultFile =
        Files.writeString(
            directory.resolve("faults.jsonl"),
            """
            {"at_ms":%d,"action":"compromise","targets":["%s-h00"],"behavior":"wrong-reply"}
            """
                .formatted(COMPROMISE_AT_MS, TARGET_DOMAIN));
    return options;
  }

  /** Returns true if the record verifies and a copy with one changed bit does not. */
  private static boolean verifyRecord(PrintWriter output, Path directory) throws IOException {
    Path recordFile = directory.resolve("exclusions").resolve(TARGET_DOMAIN + ".record");
    if (runVerify(output, directory, recordFile) != CommandLine.ExitCode.OK) {
      return false;
    }
    output.println("   The same record with one bit changed:");
    byte[] altered = Files.readAllBytes(recordFile);
    altered[altered.length - 1] ^= 1;
    return runVerify(output, directory, Files.write(directory.resolve("altered.record"), altered))
        == CommandLine.ExitCode.SOFTWARE;
  }

  private static int runVerify(PrintWriter output, Path directory, Path recordFile) {
    String[] arguments = {
      "verify",
      "--genesis",
      directory.resolve(GenesisFile.FILE_NAME).toString(),
      recordFile.toString()
    };
    output.println("   $ bin/cordon " + String.join(" ", arguments));
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text);
    int exitCode =
        CordonCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    text.toString().lines().forEach(line -> output.println("   " + line));
    return exitCode;
  }
}
