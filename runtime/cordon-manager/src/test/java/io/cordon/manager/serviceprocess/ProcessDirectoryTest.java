package io.cordon.manager.serviceprocess;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessDirectoryTest {
  @TempDir Path temporaryDirectory;
  private final List<Process> parents = new ArrayList<>();

  /** Prints the path of a new directory, and keeps it until the process is killed. */
  static final class Parent {
    public static void main(String[] arguments) throws IOException {
      try (ProcessDirectory directory = new ProcessDirectory()) {
        System.out.println(directory.getPath());
        var _ = System.in.read();
      }
    }
  }

  @AfterEach
  void killParents() throws InterruptedException {
    for (Process parent : parents) {
      parent.destroyForcibly().waitFor();
    }
  }

  @Test
  void theNextParentDeletesOnlyTheDirectoryOfAKilledOne() throws Exception {
    Path unrelated = Files.createDirectory(temporaryDirectory.resolve("cordon-service-jars"));
    Files.createFile(unrelated.resolve("lock"));
    Path running = startParent();
    Path abandoned = startParent();
    parents.getLast().toHandle().destroyForcibly();
    parents.getLast().waitFor();
    assertThat(abandoned).exists();

    Path next = startParent();

    assertThat(abandoned).doesNotExist();
    assertThat(List.of(unrelated, running, next)).allMatch(Files::exists);
  }

  private Path startParent() throws IOException {
    Process parent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                Parent.class.getName())
            .start();
    parents.add(parent);
    return Path.of(parent.inputReader().readLine());
  }
}
