package io.cordon.cli;

import picocli.CommandLine.Command;

@Command(
    name = "restore",
    description =
        "Write a new cluster from a backup, restore lost objects of a running one, or import records.",
    subcommands = {
      RestoreClusterCommand.class,
      RestoreObjectsCommand.class,
      RestoreRecordsCommand.class
    })
final class RestoreCommand {}
