package io.cordon.cli.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Finds and runs external programs. */
public final class Programs {
  static final Path CHECKOUT = Path.of(System.getProperty("cordon.root"));

  private Programs() {}

  /** Skips the test if the program is missing, or fails it if CORDON_REQUIRE_TOOLS is set. */
  public static Path findProgram(String name) {
    Optional<Path> program =
        Arrays.stream(System.getenv("PATH").split(":"))
            .map(directory -> Path.of(directory, name))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(
        program.isPresent() || System.getenv("CORDON_REQUIRE_TOOLS") != null,
        name + " is not on PATH");
    return program.orElseThrow(() -> new AssertionError(name + " is not on PATH"));
  }

  static ProcessBuilder createProcess(Path workingDirectory, Object... command) {
    ProcessBuilder builder =
        new ProcessBuilder(Arrays.stream(command).map(Object::toString).toList())
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true);
    // Tests must not write to the user's cache directory.
    builder.environment().put("CORDON_NO_CLASS_CACHE", "1");
    return builder;
  }

  /** Returns the output of a command that must exit with status 0. */
  static String runProgram(Path workingDirectory, Object... command)
      throws IOException, InterruptedException {
    Process process = createProcess(workingDirectory, command).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
