package io.cordon.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option and the printing that it selects. */
final class OutputOptions {
  @Option(names = "--json", description = "Print one JSON object instead of text.")
  boolean json;

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  /** Progress goes to standard error, so that standard output stays parseable. */
  void printProgress(String line) {
    command.commandLine().getErr().println(line.replaceAll("\\p{Cc}", "?"));
    command.commandLine().getErr().flush();
  }

  void printReport(ObjectNode report, List<String> textLines) {
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(report.toPrettyString());
    } else {
      // Text from hosts, records and files must not reach a terminal as control characters.
      textLines.forEach(line -> output.println(line.replaceAll("\\p{Cc}", "?")));
    }
    output.flush();
  }
}
