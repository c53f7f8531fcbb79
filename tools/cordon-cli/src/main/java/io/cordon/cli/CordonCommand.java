package io.cordon.cli;

import io.cordon.gateway.Json;
import io.cordon.manager.BackgroundPriority;
import io.cordon.manager.StandardError;
import io.cordon.protocol.crypto.NativeProvider;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.StandardOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code cordon}. */
@Command(
    name = "cordon",
    description = "Sets up, runs and inspects a Cordon cluster.",
    versionProvider = VersionProvider.class,
    footer = {
      "%nIn a source checkout, 'bin/cordon demo' shows a compromise and its repair.",
      "Exit codes: 0 success, 1 failed check or operation, 2 wrong usage or input, 3 a manager has found conflicting histories."
    })
public final class CordonCommand {
  static final int EXIT_SUCCESS = 0;
  static final int EXIT_FAILURE = 1;
  static final int EXIT_USAGE = 2;

  private static final List<String> SHORT_ONLINE_COMMANDS =
      List.of(
          "request",
          "status",
          "top",
          "wait",
          "drain",
          "change",
          "clients",
          "epochs",
          "audit",
          "backup",
          "quarantine");

  private static final List<String> LONG_RUNNING_COMMANDS =
      List.of("manager", "gateway", "changefeed", "index", "archive", "responder");

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          InitCommand.class,
          PlanCommand.class,
          KeygenCommand.class,
          InitHostCommand.class,
          ManagerCommand.class,
          ClusterCommand.class,
          StatusCommand.class,
          TopCommand.class,
          WaitCommand.class,
          RequestCommand.class,
          GatewayCommand.class,
          EvidenceCommand.class,
          VerifyCommand.class,
          AuditCommand.class,
          EventsCommand.class,
          ClientsCommand.class,
          ChangeCommand.class,
          EpochsCommand.class,
          DrainCommand.class,
          QuarantineCommand.class,
          ResponderCommand.class,
          ChangefeedCommand.class,
          IndexCommand.class,
          SearchCommand.class,
          ArchiveCommand.class,
          BackupCommand.class,
          ExportCommand.class,
          RestoreCommand.class,
          SpecCommand.class,
          ServiceCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  public static void main(String[] arguments) {
    // Generated names and printed numbers must not depend on the user's locale.
    Locale.setDefault(Locale.ROOT);
    String name = arguments.length > 0 ? arguments[0] : "";
    if (LONG_RUNNING_COMMANDS.contains(name)) {
      StandardError.installBuffer();
    }
    boolean isManager = name.equals("manager");
    if (isManager) {
      BackgroundPriority.lowerPriority();
    } else if (SHORT_ONLINE_COMMANDS.contains(name)) {
      GenesisPreloader.startReading(List.of(arguments));
      LibraryPreloader.startLoading();
    } else if (name.equals("verify")) {
      GenesisPreloader.startReading(List.of(arguments));
    }
    try {
      StandardOutput.exitProcess(createCommandLine(name).execute(arguments));
    } catch (NativeProvider.LoadingError e) {
      System.err.println("error: " + e.getMessage());
      // The temporary directory may only be full, and a manager is not restarted after EXIT_USAGE.
      System.exit(isManager ? EXIT_FAILURE : EXIT_USAGE);
    }
  }

  /** Returns the command, ready to execute in this process. */
  public static CommandLine createCommandLine() {
    return createCommandLine("");
  }

  /**
   * Has only the subcommand {@code name}, if that exists, because reflection on all takes 0.1 s.
   */
  private static CommandLine createCommandLine(String name) {
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    CommandLine commandLine = new CommandLine(new CordonCommand());
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
    return commandLine
        .setOut(new StandardOutputWriter())
        .setExpandAtFiles(false)
        .setExecutionStrategy(CordonCommand::executeCommand)
        .setExecutionExceptionHandler(CordonCommand::handleException);
  }

  /** The JVM replaces bytes that the locale cannot decode, so distinct ids would become one. */
  private static int executeCommand(CommandLine.ParseResult parseResult) {
    if (parseResult.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
      String message =
          "an argument is not text in the locale's encoding, "
              + System.getProperty("native.encoding")
              + "; use UTF-8 and set LC_ALL=C.UTF-8";
      throw new CommandLine.ExecutionException(
          parseResult.commandSpec().commandLine(), message, new IllegalArgumentException(message));
    }
    return new CommandLine.RunLast().execute(parseResult);
  }

  private static int handleException(
      Exception exception, CommandLine commandLine, CommandLine.ParseResult parseResult)
      throws Exception {
    if (exception instanceof UncheckedIOException
        && exception.getCause() instanceof IOException cause) {
      return handleException(cause, commandLine, parseResult);
    }
    boolean wrongInput =
        (exception instanceof InvalidFileException invalid && !invalid.isIoError())
            || exception instanceof IllegalArgumentException;
    if (!wrongInput
        && !(exception instanceof IOException || exception instanceof UncheckedIOException)) {
      throw exception;
    }
    String message = describeException(exception);
    commandLine
        .getErr()
        .println("error: " + String.valueOf(message).replaceAll("[\\p{Cc}&&[^\\n]]", "?"));
    CommandLine.ParseResult innermost = parseResult;
    while (innermost.hasSubcommand()) {
      innermost = innermost.subcommand();
    }
    if (innermost.hasMatchedOption("--json")) {
      commandLine.getOut().println(Json.createObject().put("error", message).toPrettyString());
    }
    return wrongInput ? EXIT_USAGE : EXIT_FAILURE;
  }

  /** The message of these subclasses of FileSystemException is only a path. */
  private static @Nullable String describeException(Exception exception) {
    return switch (exception) {
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": already exists";
      case FileSystemException e when e.getReason() == null -> e.toString();
      default -> exception.getMessage();
    };
  }
}
