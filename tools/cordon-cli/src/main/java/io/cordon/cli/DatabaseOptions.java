package io.cordon.cli;

import picocli.CommandLine.Option;

/** The {@code --database} option. */
final class DatabaseOptions {
  @Option(
      names = "--database",
      paramLabel = "FILE_OR_URL",
      defaultValue = "index.db",
      description =
          "A SQLite file, or postgresql://USER@HOST:PORT/DATABASE with the password in PGPASSWORD or ~/.pgpass. Default: index.db.")
  String location;
}
