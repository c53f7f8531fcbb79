package io.cordon.cli;

import io.cordon.manager.HostDirectory;
import io.cordon.manager.Manager;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "manager", description = "Run one manager in the foreground until SIGTERM.")
final class ManagerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "DIR",
      description = "The host directory.")
  Path hostDirectory;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Override the data directory.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--listen-address",
      paramLabel = "ADDRESS",
      description = "Override the listen address.")
  @Nullable String listenAddress;

  @Option(
      names = "--resume-after-state-loss",
      description =
          "Resume a stalled log although this domain has lost state. Safe only if no domain is compromised; see docs/consensus.md.")
  boolean resumeAfterStateLoss;

  @Override
  public Integer call() throws Exception {
    HostDirectory directory = HostDirectory.readDirectory(hostDirectory);
    if (dataDirectory != null) {
      directory = directory.withDataDirectory(dataDirectory);
    }
    if (listenAddress != null) {
      directory = directory.withListenAddress(listenAddress);
    }
    Manager.runManager(directory, resumeAfterStateLoss);
    return CordonCommand.EXIT_SUCCESS;
  }
}
