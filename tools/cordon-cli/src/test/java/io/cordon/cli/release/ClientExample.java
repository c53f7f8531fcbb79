package io.cordon.cli.release;

import static io.cordon.cli.release.Programs.runProgram;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The archive's example project, built with Maven outside the reactor as docs/client.md says. */
record ClientExample(Path project) {
  static ClientExample buildProject(Path installation, Path directory)
      throws IOException, InterruptedException {
    // Libraries come from the build's local repository, and Cordon's artifacts only from the
    // archive.
    Path libraries = Path.of(System.getProperty("localRepository"));
    Path repository = directory.resolve("repository");
    linkChildren(libraries, repository, "io");
    linkChildren(libraries.resolve("io"), repository.resolve("io"), "cordon");
    runProgram(installation, "cp", "-R", "maven/.", repository);
    Path project = directory.resolve("client");
    runProgram(installation, "cp", "-R", "examples/client", project);
    runProgram(
        project,
        "mvn",
        "-B",
        "-q",
        "-Dmaven.repo.local=" + repository,
        "compile",
        "dependency:copy-dependencies");
    // JUnit would log a warning for each link that leaves its temporary directory.
    runProgram(repository, "find", ".", "-type", "l", "-delete");
    return new ClientExample(project);
  }

  /** Returns the output of a run against the cluster in {@code clusterDirectory}. */
  String runExample(Path clusterDirectory) throws IOException, InterruptedException {
    return runProgram(
        clusterDirectory,
        Path.of(System.getProperty("java.home"), "bin/java"),
        "-cp",
        project.resolve("target/classes") + ":" + project.resolve("target/dependency/*"),
        "example.Pharmacy",
        "genesis.json",
        "clients/client-0000.key",
        "RX-1");
  }

  private static void linkChildren(Path source, Path target, String excludedName)
      throws IOException {
    Files.createDirectories(target);
    try (Stream<Path> children = Files.list(source)) {
      for (Path child : children.filter(path -> !path.endsWith(excludedName)).toList()) {
        Files.createSymbolicLink(target.resolve(child.getFileName()), child);
      }
    }
  }
}
