package io.cordon.cli;

import io.cordon.setup.ClusterSpec;
import io.cordon.setup.LoopbackPorts;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of commands that write a new cluster. */
final class NewClusterOptions {
  @Mixin SpecOptions specOptions;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Without --spec: the first of two ports per host. Default: a free range.")
  @Nullable Integer basePort;

  ClusterSpec readSpec(boolean readsService) throws IOException {
    ClusterSpec spec = specOptions.readSpec(readsService);
    if (specOptions.specFile == null) {
      spec.setLoopbackPorts(
          basePort != null ? basePort : LoopbackPorts.findFreeRange(2 * spec.getHostCount()));
    } else if (basePort != null) {
      throw new IllegalArgumentException("--base-port cannot be combined with --spec");
    }
    return spec.addMaintenanceClients();
  }
}
