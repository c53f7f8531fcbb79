package io.cordon.testkit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a command prints: results on standard output, progress on standard error. */
final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--json", description = "Print the result as JSON.")
  boolean json;

  void printProgress(String message) {
    command.commandLine().getErr().println(message);
  }

  /** Returns the exit code. */
  int printReport(Report report) throws IOException {
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      output.println(Json.formatIndented(report));
    } else {
      report.printSummary(output);
    }
    return report.getExitCode();
  }

  /** Prints a report on which no check has run, so without its empty lists of findings. */
  void printLoadReport(Report report) throws IOException {
    PrintWriter output = command.commandLine().getOut();
    if (json) {
      ObjectNode fields = Json.MAPPER.valueToTree(report);
      output.println(
          Json.formatIndented(
              fields.remove(List.of("violations", "captured_violations", "undecided"))));
    } else {
      report.printLoad(output);
    }
  }

  void printWrittenFile(Path file, long lineCount) {
    command
        .commandLine()
        .getOut()
        .println(
            json
                ? Json.MAPPER
                    .createObjectNode()
                    .put("file", file.toString())
                    .put("line_count", lineCount)
                    .toString()
                : "wrote " + lineCount + " lines to " + file);
  }
}
