package io.cordon.setup;

import io.cordon.manager.ChildJvms;
import io.cordon.manager.JvmOptions;
import io.cordon.manager.ManagerMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Starts managers as processes on this machine, with this JVM's class path. */
public final class ManagerLauncher {
  private ManagerLauncher() {}

  /** Returns the command that runs the production manager. */
  public static List<String> buildCommand(Path hostDirectory, List<String> extraJvmOptions)
      throws IOException {
    return buildCommand(hostDirectory, ManagerMain.class.getName(), extraJvmOptions, List.of());
  }

  /**
   * Returns the command that runs {@code mainClass} with the host directory as its first argument.
   * The JVM options assume that all hosts in the parent directory share this machine.
   */
  public static List<String> buildCommand(
      Path hostDirectory,
      String mainClass,
      List<String> extraJvmOptions,
      List<String> extraArguments)
      throws IOException {
    Path directory = hostDirectory.toRealPath();
    List<String> command = new ArrayList<>();
    command.add(ChildJvms.getJavaCommand());
    command.add(getProcessMarker(directory));
    command.addAll(JvmOptions.getManagerOptions(countSiblings(directory)));
    command.addAll(extraJvmOptions);
    command.addAll(List.of("-cp", ChildJvms.getClassPath(), mainClass));
    command.add(directory.toString());
    command.addAll(extraArguments);
    return command;
  }

  /** Starts a manager as a direct child whose output is appended to its log file. */
  public static Process startManager(Path hostDirectory) throws IOException {
    Process process =
        new ProcessBuilder(buildCommand(hostDirectory, List.of()))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(hostDirectory).toFile()))
            .start();
    process.getOutputStream().close();
    return process;
  }

  public static Path getLogFile(Path hostDirectory) {
    return hostDirectory.resolve("manager.log");
  }

  /** Returns false for a zombie, and for an unrelated process that has reused a process id. */
  static boolean isManagerOf(ProcessHandle process, Path hostDirectory) throws IOException {
    String marker = getProcessMarker(hostDirectory.toRealPath());
    return process.info().commandLine().orElse("").contains(marker + " ");
  }

  /** It precedes the class path because the JDK reads only the start of a long command line. */
  private static String getProcessMarker(Path realHostDirectory) {
    return "-Dcordon.host.directory=" + realHostDirectory;
  }

  private static int countSiblings(Path hostDirectory) throws IOException {
    try (Stream<Path> siblings = Files.list(hostDirectory.resolve(".."))) {
      return (int) siblings.count();
    }
  }
}
