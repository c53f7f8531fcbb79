package io.cordon.testkit.scenario;

import io.cordon.testkit.files.InputException;
import picocli.CommandLine.Option;

/** The ports of a scenario. Each host has its own loopback address, so all use the same ones. */
public final class PortOptions {
  private static final int MAX_BASE_PORT = 65_533;

  // The default is below the ephemeral range, so that outgoing connections never take the ports.
  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of three ports, on addresses in 127.0.0.0/8. Default: ${DEFAULT-VALUE}.")
  private int basePort = 17399;

  void validatePorts() {
    if (basePort < 1 || basePort > MAX_BASE_PORT) {
      throw new InputException(
          "--base-port must be from 1 to %d, got %d".formatted(MAX_BASE_PORT, basePort));
    }
  }

  int getLockPort() {
    return basePort;
  }

  int getPeerPort() {
    return basePort + 1;
  }

  int getHttpPort() {
    return basePort + 2;
  }
}
