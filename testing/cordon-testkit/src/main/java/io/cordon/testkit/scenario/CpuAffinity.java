package io.cordon.testkit.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Confines processes to one shared processor, so that a modest load exceeds their capacity. */
final class CpuAffinity {
  private static final String ALLOWED_FIELD = "Cpus_allowed_list:";

  private CpuAffinity() {}

  static void limitProcesses(List<Process> processes) throws IOException, InterruptedException {
    setAffinity(processes, readAllowedCpus().replaceAll(".*[-,]", ""));
  }

  static void releaseProcesses(List<Process> processes) throws IOException, InterruptedException {
    setAffinity(processes, readAllowedCpus());
  }

  /** Returns the processors of this process, as a list such as {@code 0-3,8}. */
  private static String readAllowedCpus() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED_FIELD))
        .findFirst()
        .orElseThrow(() -> new IOException("/proc/self/status has no " + ALLOWED_FIELD))
        .substring(ALLOWED_FIELD.length())
        .strip();
  }

  private static void setAffinity(List<Process> processes, String cpuList)
      throws IOException, InterruptedException {
    String program = SystemCommands.findProgram("taskset", "util-linux");
    for (Process process : processes) {
      SystemCommands.runCommand(
          List.of(program, "--all-tasks", "--cpu-list", "--pid", cpuList, "" + process.pid()), "");
    }
  }
}
