package io.cordon.cli;

import picocli.CommandLine.Option;

/** The {@code --force} option of a change. */
final class ForceOptions {
  @Option(
      names = "--force",
      description =
          "Activate a service version although some hosts do not report that they have it.")
  boolean force;
}
