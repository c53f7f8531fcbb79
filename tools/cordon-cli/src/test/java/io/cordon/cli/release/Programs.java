package io.cordon.cli.release;

import io.cordon.fixtures.ExternalPrograms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** Finds and runs external programs. */
public final class Programs {
  static final Path CHECKOUT = Path.of(System.getProperty("cordon.root"));

  private Programs() {}

  public static Path findProgram(String name) {
    return ExternalPrograms.findProgram(name);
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
    return ExternalPrograms.runProcess(createProcess(workingDirectory, command));
  }
}
