package io.cordon.testkit;

import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.StandardOutput;
import io.cordon.testkit.demo.DemoCommand;
import io.cordon.testkit.files.InputException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code cordon-testkit}. */
@Command(
    name = "cordon-testkit",
    description = "Generates load and faults for Cordon, and checks its promises from outside.",
    subcommands = {
      GenerateCommand.class,
      GenerateFaultsCommand.class,
      ScenarioCommand.class,
      LoadCommand.class,
      GatewayBenchmarkCommand.class,
      CheckCommand.class,
      GeneratePreloadCommand.class,
      InitHostsCommand.class,
      PreloadCommand.class,
      ResolveFaultsCommand.class,
      ApplySplitsCommand.class,
      SaveAuditCommand.class,
      ReportCommand.class,
      DemoCommand.class
    },
    footer = {
      "%nExit codes: 0 success; 1 failed check or operation; 2 wrong usage or input;",
      "3 violations only in captured objects."
    })
public final class TestkitCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    // Names and numbers in files must not depend on the user's locale.
    Locale.setDefault(Locale.ROOT);
    StandardOutput.exitProcess(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new TestkitCommand())
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              if (exception instanceof InputException
                  || exception instanceof InvalidFileException) {
                commandLine.getErr().println("error: " + exception.getMessage());
                return CommandLine.ExitCode.USAGE;
              } else if (exception instanceof IOException) {
                // The message of a FileSystemException may be only a path.
                boolean needsType = exception instanceof FileSystemException;
                commandLine
                    .getErr()
                    .println("error: " + (needsType ? exception : exception.getMessage()));
                return CommandLine.ExitCode.SOFTWARE;
              }
              throw exception;
            });
  }
}
