package io.cordon.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the processes of {@code cordon manager}, which write no process id file. */
final class ManagerProcesses {
  private static final String MAIN_CLASS = "io.cordon.cli.CordonCommand";
  private static final String OPTION = "--config";

  private ManagerProcesses() {}

  static Map<Path, ProcessHandle> findByDirectory(Collection<Path> hostDirectories) {
    Map<Path, ProcessHandle> managers = new HashMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      try {
        if (findHostDirectory(process).orElse(null) instanceof Path configured) {
          for (Path hostDirectory : hostDirectories) {
            if (Files.isSameFile(configured, hostDirectory)) {
              managers.put(hostDirectory, process);
            }
          }
        }
      } catch (IOException | InvalidPathException _) {
        // The process has ended, or is another user's.
      }
    }
    return managers;
  }

  /** The JDK reads only the start of a long command line, and no working directory. */
  private static Optional<Path> findHostDirectory(ProcessHandle process) throws IOException {
    Path processDirectory = Path.of("/proc", Long.toString(process.pid()));
    List<String> arguments =
        List.of(
            new String(Files.readAllBytes(processDirectory.resolve("cmdline")), UTF_8).split("\0"));
    int commandIndex = arguments.indexOf(MAIN_CLASS) + 1;
    if (commandIndex == 0
        || !arguments.getFirst().endsWith("java")
        || arguments.indexOf("manager") != commandIndex) {
      return Optional.empty();
    }
    for (int index = commandIndex + 1; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      boolean isJoined = argument.startsWith(OPTION + "=");
      if (isJoined || arguments.get(index - 1).equals(OPTION)) {
        String path = isJoined ? argument.substring(OPTION.length() + 1) : argument;
        return Optional.of(
            processDirectory.resolve(path.startsWith("/") ? "root" + path : "cwd/" + path));
      }
    }
    return Optional.empty();
  }
}
