package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.gateway.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** The outcome of running {@code cordon} in this process. */
record CommandResult(int exitCode, String output, String error) {
  /** Runs the words of {@code command}, with each {@code %s} replaced by one of {@code values}. */
  static CommandResult runCommand(String command, Object... values) {
    Iterator<Object> remaining = List.of(values).iterator();
    String[] arguments =
        Arrays.stream(command.split(" "))
            .map(word -> word.contains("%s") ? word.formatted(remaining.next()) : word)
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        CordonCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), error.toString());
  }

  CommandResult assertExitCode(int expected) {
    assertThat(exitCode).as(output + error).isEqualTo(expected);
    return this;
  }

  ObjectNode parseJson() {
    return Json.parseObject(output.getBytes(StandardCharsets.UTF_8));
  }
}
