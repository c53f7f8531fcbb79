package io.cordon.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs the short system commands that faults need. */
final class SystemCommands {
  private SystemCommands() {}

  /** Runs {@code command} with {@code input} on its standard input, and returns its output. */
  static String runCommand(List<String> command, String input)
      throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (Writer writer = process.outputWriter()) {
      writer.write(input);
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output.strip());
    }
    return output;
  }

  /** Sends a signal, such as STOP, for which Java has no API. */
  static void sendSignal(String signal, List<Process> processes)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -s " + signal + " \"$@\"", "sh"));
    List<String> pids =
        processes.stream().filter(Process::isAlive).map(process -> "" + process.pid()).toList();
    if (!pids.isEmpty()) {
      command.addAll(pids);
      runCommand(command, "");
    }
  }

  /** Finds an administrative program, which may not be on an ordinary user's PATH. */
  static String findProgram(String name, String debianPackage) throws IOException {
    String searchPath = System.getenv().getOrDefault("PATH", "") + ":/usr/sbin:/sbin";
    return Arrays.stream(searchPath.split(":", -1))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .map(Path::toString)
        .orElseThrow(
            () ->
                new IOException(
                    "the faults need the program " + name + ": apt-get install " + debianPackage));
  }
}
