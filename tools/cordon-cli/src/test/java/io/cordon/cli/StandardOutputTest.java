package io.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandardOutputTest {
  @ParameterizedTest
  @ValueSource(strings = {"keygen --output host.key", "--version"})
  void aCommandWhoseOutputCannotBeWrittenFails(String arguments, @TempDir Path directory)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                CordonCommand.class.getName()));
    command.addAll(List.of(arguments.split(" ")));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(new File("/dev/full"))
            .start();
    assertThat(process.errorReader().readAllAsString())
        .contains("error: standard output cannot be written");
    assertThat(process.waitFor()).isEqualTo(1);
  }
}
