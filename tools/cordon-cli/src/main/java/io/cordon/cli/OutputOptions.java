package io.cordon.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.backup.FeedSummary;
import io.cordon.gateway.Json;
import io.cordon.operations.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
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

  /** Prints one of many lines, and fails as soon as the output is lost. */
  void printJsonLine(JsonNode value) throws IOException {
    printChecked(new String(Json.encodeTree(value), StandardCharsets.UTF_8));
  }

  /** As {@link #printJsonLine}, for text. */
  void printTextLine(String line) throws IOException {
    printChecked(line.replaceAll("\\p{Cc}", "?") + "\n");
  }

  private void printChecked(String text) throws IOException {
    PrintWriter output = command.commandLine().getOut();
    output.print(text);
    if (output.checkError()) {
      throw new IOException("stopped after a write error");
    }
  }

  /** Adds {@code summary} to {@code report}. {@code action} says what was done with the changes. */
  void printSummary(ObjectNode report, String action, FeedSummary summary) {
    printReport(
        report
            .put("change_count", summary.changeCount())
            .put("complete_until_ms", summary.completeUntilMs()),
        List.of(
            "%s: %d changes, complete until %s."
                .formatted(
                    action,
                    summary.changeCount(),
                    Instant.ofEpochMilli(summary.completeUntilMs()))));
  }

  /** Returns the exit code. */
  int printReport(Report report) {
    printReport(report.json(), report.textLines());
    return report.successful() ? CordonCommand.EXIT_SUCCESS : CordonCommand.EXIT_FAILURE;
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
