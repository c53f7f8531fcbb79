package io.cordon.cli;

import picocli.CommandLine.Option;

/** The option of the commands that give an old cluster's data to a new one. */
final class NewOperatorsOptions {
  @Option(
      names = "--new-operators",
      description =
          "Confirm that the spec's operator keys and threshold are newer than the backup's.")
  boolean hasNewOperators;
}
