package io.cordon.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TestkitCommandTest {
  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"generate", "generate-faults", "scenario", "load", "check"})
  void everyCommandHasHelp(String command) {
    assertThat(runCommand(command + " --help")).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "generate --rate 0 --seconds 1 --output DIR, --rate",
    "generate --rate NaN --seconds 1 --output DIR, --rate",
    "generate-faults --domains 3 --seconds 9 --output DIR, --domains",
    "scenario --domains 4 --objects 1 --replicas 5 --trace DIR/t --output DIR, --replicas",
    "scenario --domains 4 --objects 1 --replicas 4 --trace DIR/t --output DIR, not a readable file",
    "check --genesis DIR/g --history DIR/h, --genesis",
    "load --genesis DIR/g --trace DIR/t --output DIR --shard 2/2, --shard",
    "load --genesis DIR/g --trace DIR/t --output DIR --start-at noon, --start-at"
  })
  void wrongInputExitsWithCode2AndNamesTheCause(String arguments, String cause) {
    assertThat(runCommand(arguments)).isEqualTo(2);
    assertThat(errors.toString()).contains(cause);
  }

  @Test
  void aScenarioDoesNotOverwriteFilesThatItDidNotWrite() throws IOException {
    Path existing = Files.createDirectory(directory.resolve("cluster"));
    assertThat(runCommand("generate --rate 1 --seconds 1 --output DIR")).isZero();
    assertThat(
            runCommand(
                "scenario --domains 4 --objects 1 --replicas 4 --trace DIR/trace.jsonl --output DIR"))
        .isEqualTo(2);
    assertThat(existing).exists();
  }

  private int runCommand(String arguments) {
    return TestkitCommand.createCommandLine()
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(errors, true))
        .execute(
            Arrays.stream(arguments.split(" ", -1))
                .map(word -> word.replace("DIR", directory.toString()))
                .toArray(String[]::new));
  }
}
