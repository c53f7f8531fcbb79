package io.cordon.simulator;

import io.cordon.protocol.files.StandardOutput;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/cordon-simulator}. */
@Command(
    name = "cordon-simulator",
    description = "Simulates whole clusters under faults, each from one seed.",
    subcommands = {RunCommand.class, ReplayCommand.class, AttackCommand.class})
public final class SimulatorCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  static CommandLine createCommandLine() {
    return new CommandLine(new SimulatorCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  public static void main(String[] arguments) {
    StandardOutput.exitProcess(createCommandLine().execute(arguments));
  }
}
