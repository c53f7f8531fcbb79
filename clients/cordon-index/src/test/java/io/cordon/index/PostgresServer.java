package io.cordon.index;

import io.cordon.fixtures.ExternalPrograms;
import io.cordon.fixtures.ReservedPorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A PostgreSQL server on loopback, with its data in a temporary directory. */
final class PostgresServer implements AutoCloseable {
  static final String PASSWORD = "s3cret@+/";

  private final Path directory;
  private final Path binaryDirectory = findBinaryDirectory();
  private final int port = ReservedPorts.reservePorts(1);
  private final boolean isRoot = System.getProperty("user.name").equals("root");
  private int databaseCount;

  PostgresServer(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    Path passwordFile = Files.writeString(directory.resolve("password"), PASSWORD);
    if (isRoot) {
      for (Path path : List.of(directory, passwordFile)) {
        Files.setOwner(
            path,
            path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
      }
    }
    runProgram(
        "initdb",
        "-D",
        "data",
        "-U",
        "cordon",
        "--pwfile=password",
        "-A",
        "scram-sha-256",
        "-E",
        "UTF8",
        "--no-locale",
        "--no-sync");
    runProgram(
        "pg_ctl", "start", "-D", "data", "-l", "log", "-o", "-h 127.0.0.1 -k '' -F -p " + port);
  }

  /** Returns the URL of a new, empty database. */
  String createDatabase() throws SQLException {
    String name = "index" + databaseCount++;
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres", "cordon", PASSWORD)) {
      connection.createStatement().execute("CREATE DATABASE " + name);
    }
    return "postgresql://cordon:s3cret%40+%2F@127.0.0.1:" + port + "/" + name;
  }

  @Override
  public void close() throws IOException, InterruptedException {
    runProgram("pg_ctl", "stop", "-D", "data", "-m", "immediate");
  }

  /** The server does not run as root. */
  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            isRoot
                ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups")
                : List.of());
    command.add(binaryDirectory.resolve(name).toString());
    command.addAll(List.of(arguments));
    ExternalPrograms.runProcess(new ProcessBuilder(command).directory(directory.toFile()));
  }

  private static Path findBinaryDirectory() throws IOException {
    File[] versions =
        Objects.requireNonNullElse(new File("/usr/lib/postgresql").listFiles(), new File[0]);
    Path[] directories =
        Arrays.stream(versions)
            .map(version -> version.toPath().resolve("bin"))
            .toArray(Path[]::new);
    return ExternalPrograms.findProgram("initdb", directories).toRealPath().getParent();
  }
}
