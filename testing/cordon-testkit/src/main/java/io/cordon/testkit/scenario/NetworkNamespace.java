package io.cordon.testkit.scenario;

import io.cordon.testkit.files.Fault;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves a scenario into a private network and mount namespace, where it may filter packets and
 * mount disks.
 */
public final class NetworkNamespace {
  private static final String PARENT_PROPERTY = "cordon.testkit.parent.namespace";
  private static final Path OWN_NAMESPACE = Path.of("/proc/self/ns/net");

  private NetworkNamespace() {}

  public static boolean isNeeded(ScenarioOptions options) throws IOException {
    return options.diskMib > 0
        || options.readFaults().stream()
            .anyMatch(
                fault ->
                    fault.action() == Fault.Action.PARTITION
                        || fault.action() == Fault.Action.FILL_DISK);
  }

  /** Returns whether {@link #runInNamespace} started this process. */
  public static boolean isPrivate() throws IOException {
    String parent = System.getProperty(PARENT_PROPERTY, "");
    return parent.startsWith("net:[")
        && !parent.equals(Files.readSymbolicLink(OWN_NAMESPACE).toString());
  }

  /** Runs a main class with this JVM's options in a new namespace, and returns its exit code. */
  public static int runInNamespace(Class<?> mainClass, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(SystemCommands.findProgram("unshare", "util-linux"), "--net", "--mount"));
    if (!Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      command.add("--map-root-user");
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-D" + PARENT_PROPERTY + "=" + Files.readSymbolicLink(OWN_NAMESPACE));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.addAll(arguments);
    try (ProcessSupervisor supervisor = new ProcessSupervisor()) {
      return supervisor.startProcess(new ProcessBuilder(command).inheritIO()).waitFor();
    }
  }

  /** Brings up the loopback interface, which is down in a new namespace. */
  static void enableLoopback() throws IOException, InterruptedException {
    SystemCommands.runCommand(
        List.of(SystemCommands.findProgram("ip", "iproute2"), "link", "set", "lo", "up"), "");
  }
}
