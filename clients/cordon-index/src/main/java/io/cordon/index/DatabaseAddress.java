package io.cordon.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/**
 * The JDBC form of {@code --database}.
 *
 * @param name has no credentials, so messages may quote it
 */
record DatabaseAddress(String jdbcUrl, Properties properties, String name, boolean isPostgres) {
  private static final Pattern URL_START =
      Pattern.compile(
          "jdbc:|[a-z0-9+]+://|.*password=|(.*[\\s;])?(host|hostaddr|port|dbname|database|server|service|user|sslmode)\\s*=",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern POSTGRES_URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?://(?:(?<user>[^:/?]*)(?::(?<password>[^/?]*))?@)?(?<host>[^/?@]*)(?:/(?<dbname>[^?@]*))?(?:\\?(?<query>.*))?",
          Pattern.CASE_INSENSITIVE);

  private static final int STATEMENT_TIMEOUT_SECONDS = 60;

  /** A search reads one snapshot. */
  private static final String READER_SETTINGS =
      "-c default_transaction_isolation=repeatable\\ read";

  /**
   * Cached plans must not assume that tables stay small, and the feed repeats any transaction that
   * a crash undoes. The server ends the session of a lost machine within 30 s, which releases its
   * locks.
   */
  private static final String WRITER_SETTINGS =
      "-c enable_seqscan=off -c jit=off -c synchronous_commit=off -c lock_timeout=45s"
          + " -c tcp_keepalives_idle=10 -c tcp_keepalives_interval=5 -c tcp_keepalives_count=3"
          + " -c tcp_user_timeout=30000";

  /** Creates a missing SQLite file, for its owner only, unless {@code readOnly}. */
  static DatabaseAddress resolveLocation(String location, boolean readOnly) throws IOException {
    return URL_START.matcher(location.strip()).lookingAt()
        ? parsePostgresUrl(location.strip(), readOnly, System.getenv())
        : prepareSqliteFile(Path.of(location), readOnly);
  }

  static DatabaseAddress parsePostgresUrl(
      String location, boolean readOnly, Map<String, String> environment) throws IOException {
    Matcher url = POSTGRES_URL.matcher(location);
    if (!url.matches()) {
      throw new IllegalArgumentException(
          "--database must be a file or postgresql://[USER[:PASSWORD]@]HOST[:PORT]/DATABASE[?OPTIONS], with special characters percent-encoded");
    }
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", "cordon");
    properties.setProperty("reWriteBatchedInserts", "true");
    properties.setProperty("tcpKeepAlive", "true");
    // The details of an error quote rows, which are patient data.
    properties.setProperty("logServerErrorDetail", "false");
    if (!readOnly) {
      properties.setProperty("socketTimeout", Integer.toString(STATEMENT_TIMEOUT_SECONDS));
      properties.setProperty("socketFactory", WriteTimeoutSocketFactory.class.getName());
    }
    PostgresOptions.applyEnvironment(properties, environment);
    PostgresServers.applyAuthority(properties, decodeComponent(url.group("host")));
    for (String option : List.of("user", "password", "dbname")) {
      if (url.group(option) instanceof String value && !value.isEmpty()) {
        PostgresOptions.setOption(properties, option, decodeComponent(value));
      }
    }
    for (String option : Objects.requireNonNullElse(url.group("query"), "").split("&", -1)) {
      String[] parts = option.split("=", 2);
      if (!option.isEmpty()) {
        PostgresOptions.setOption(
            properties, parts[0], parts.length == 2 ? decodeComponent(parts[1]) : "");
      }
    }
    properties.setProperty(
        "options",
        (readOnly ? READER_SETTINGS : WRITER_SETTINGS)
            + " "
            + properties.getProperty("options", ""));
    String name =
        "postgresql://%s/%s"
            .formatted(
                PostgresServers.formatAuthority(properties),
                URLEncoder.encode(properties.getProperty("PGDBNAME", ""), UTF_8));
    PostgresTls.applyRules(properties, environment);
    return new DatabaseAddress("jdbc:" + name, properties, name, /* isPostgres= */ true);
  }

  private static String decodeComponent(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  private static DatabaseAddress prepareSqliteFile(Path file, boolean readOnly) throws IOException {
    if (!readOnly && !Files.exists(file)) {
      // SQLite gives its other files the same permissions.
      DurableFiles.writePrivateFile(file, new byte[0]);
    }
    if (!Files.isRegularFile(file)) {
      throw new InvalidFileException(file, "does not exist or is not a regular file");
    }
    SQLiteConfig config = new SQLiteConfig();
    config.setReadOnly(readOnly);
    // SQLite would create a file that has been deleted since, with the permissions of the umask.
    config.resetOpenMode(SQLiteOpenMode.CREATE);
    config.setBusyTimeout(30_000);
    config.setGetGeneratedKeys(false);
    if (!readOnly) {
      config.setJournalMode(SQLiteConfig.JournalMode.WAL);
      // A power loss can undo the last transactions with their cursor, which the feed then repeats.
      config.setSynchronous(SQLiteConfig.SynchronousMode.NORMAL);
      config.setCacheSize(-(256 << 10));
      config.setJournalSizeLimit(1 << 30);
    }
    return new DatabaseAddress(
        "jdbc:sqlite:" + file.toUri(),
        config.toProperties(),
        file.toString(),
        /* isPostgres= */ false);
  }
}
