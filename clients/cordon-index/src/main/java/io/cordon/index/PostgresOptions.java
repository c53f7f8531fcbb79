package io.cordon.index;

import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.postgresql.PGProperty;

/**
 * Translates libpq's settings for the JDBC driver, which would ignore them even if they demand a
 * protected connection.
 */
final class PostgresOptions {
  private static final Map<String, String> PROPERTIES_BY_OPTION =
      Map.of(
          "application_name", "ApplicationName",
          "channel_binding", "channelBinding",
          "connect_timeout", "connectTimeout",
          "gssencmode", "gssEncMode",
          "require_auth", "requireAuth",
          "sslnegotiation", "sslNegotiation");

  private static final Map<String, String> OPTIONS_BY_VARIABLE =
      Map.of(
          "PGPASSWORD", "password",
          "PGSSLMODE", "sslmode",
          "PGSSLROOTCERT", "sslrootcert",
          "PGSSLCERT", "sslcert",
          "PGSSLKEY", "sslkey",
          "PGSSLNEGOTIATION", "sslnegotiation",
          "PGCHANNELBINDING", "channel_binding",
          "PGGSSENCMODE", "gssencmode",
          "PGREQUIREAUTH", "require_auth");

  private static final List<String> UNSUPPORTED_VARIABLES =
      List.of("PGREQUIRESSL", "PGSSLCRL", "PGSSLCRLDIR", "PGSSLMINPROTOCOLVERSION", "PGSERVICE");

  private PostgresOptions() {}

  static void applyEnvironment(Properties properties, Map<String, String> environment) {
    for (String variable : UNSUPPORTED_VARIABLES) {
      if (!environment.getOrDefault(variable, "").isEmpty()) {
        throw new IllegalArgumentException(
            variable
                + " is set, but the PostgreSQL driver cannot obey it; unset it, and give sslmode in the URL of --database");
      }
    }
    OPTIONS_BY_VARIABLE.forEach(
        (variable, option) -> {
          if (environment.get(variable) instanceof String value && !value.isEmpty()) {
            setOption(properties, option, value);
          }
        });
  }

  /** {@code option} is a name of libpq or of the driver. */
  static void setOption(Properties properties, String option, String value) {
    String property = PROPERTIES_BY_OPTION.getOrDefault(option, option);
    if (PGProperty.forName(property) == null) {
      // Text without a value can be the rest of a password that has an unencoded '&'.
      throw new IllegalArgumentException(
          "--database has an option that the PostgreSQL driver does not know"
              + (value.isEmpty() ? "" : ": '%s'; names are case-sensitive".formatted(option)));
    }
    properties.setProperty(property, value);
  }
}
