package io.cordon.simulator;

import io.cordon.protocol.runtime.Channel;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "replay",
    description = "Runs one seed and prints its faults, management records and outcomes.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ReplayCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--seed", required = true, description = "The seed to run.")
  long seed;

  @Option(
      names = "--channels",
      split = ",",
      paramLabel = "CHANNEL",
      description = "Also prints the messages of these channels: ${COMPLETION-CANDIDATES}.")
  Set<Channel> channels = EnumSet.noneOf(Channel.class);

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "INDEX",
      description = "Prints only the messages from or to these hosts.")
  Set<Integer> hosts = new TreeSet<>();

  @Option(
      names = "--status-interval-ms",
      description =
          "Prints the status of every host and group at this interval, not only at the end.")
  long statusIntervalMs;

  @Option(
      names = "--changefeed",
      description = "Adds a consumer of the change feed, and hosts that forge its blocks.")
  boolean changefeed;

  @Override
  public Integer call() {
    PrintWriter output = spec.commandLine().getOut();
    CoreLogging.redirectLogging(output::println);
    TraceOptions options = new TraceOptions(output::println, channels, hosts, statusIntervalMs);
    RunResult result =
        changefeed ? FeedSimulation.runSeed(seed, options) : Simulation.runSeed(seed, options);
    output.printf("fingerprint %016x, %s%n", result.fingerprint(), result.counts());
    if (result.failure() == null) {
      output.printf("seed %d passed%n", seed);
    } else {
      result.failure().printStackTrace(output);
      output.printf("seed %d failed: %s%n", seed, result.getFailureKind());
    }
    output.flush();
    return result.failure() == null ? 0 : 1;
  }
}
