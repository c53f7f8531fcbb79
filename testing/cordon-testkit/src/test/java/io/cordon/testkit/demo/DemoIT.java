package io.cordon.testkit.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DemoIT {
  @Test
  void demoShowsExclusionReplacementAndAVerifiedRecord(@TempDir Path directory) throws IOException {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new DemoCommand())
            .setOut(new PrintWriter(output))
            .execute("--output", directory.toString(), "--base-port", "17500");
    assertThat(output.toString())
        .containsSubsequence(
            "domain d03 is excluded", "is convicted", "joins", "Valid exclusion record", "INVALID");
    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(directory.resolve("genesis.json")).content().contains("\"http_port\": 17502");
    // The managers have handled evidence, which holds prescription ids.
    assertThat(Files.readString(directory.resolve("history.jsonl"))).contains("RX-");
    for (String host : List.of("d00-h00", "d01-h00", "d02-h00", "d04-h00", "d05-h00", "d06-h00")) {
      assertThat(Files.readString(directory.resolve("cluster/hosts/" + host + "/manager.log")))
          .contains("\"message\":\"domain excluded\",\"domains\":\"d03\"")
          .doesNotContain("RX-");
    }
  }
}
