package io.cordon.cli;

import picocli.CommandLine.Command;

@Command(
    name = "change",
    description =
        "Prepare, sign, submit and list operator changes to domains, hosts, groups, clients and keys.",
    subcommands = {
      ChangePrepareCommand.class,
      ChangeSignCommand.class,
      ChangeSubmitCommand.class,
      ChangeApplyCommand.class,
      ChangeListCommand.class
    })
final class ChangeCommand {}
