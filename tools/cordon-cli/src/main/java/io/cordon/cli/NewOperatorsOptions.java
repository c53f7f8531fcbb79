package io.cordon.cli;

import picocli.CommandLine.Option;

/** The option of the commands that give an old cluster's data to a new one. */
final class NewOperatorsOptions {
  @Option(
      names = "--new-operators",
      description =
          "Confirm that the spec's operator keys and threshold are newer than the backup's. For an export of version 1, confirm that no key of the spec is retired.")
  boolean hasNewOperators;
}
