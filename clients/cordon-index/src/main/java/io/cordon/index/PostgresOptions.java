package io.cordon.index;

import static java.util.Map.entry;

import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.postgresql.PGProperty;

/**
 * Translates libpq's settings for the JDBC driver. Each one that selects a destination or protects
 * a connection is applied or refused by name, because the driver would ignore it.
 */
final class PostgresOptions {
  private static final Map<String, String> PROPERTIES_BY_OPTION =
      Map.ofEntries(
          entry("application_name", "ApplicationName"),
          entry("channel_binding", "channelBinding"),
          entry("connect_timeout", "connectTimeout"),
          entry("dbname", "PGDBNAME"),
          entry("gssencmode", "gssEncMode"),
          entry("host", "PGHOST"),
          entry("krbsrvname", "kerberosServerName"),
          entry("load_balance_hosts", "loadBalanceHosts"),
          entry("port", "PGPORT"),
          entry("require_auth", "requireAuth"),
          entry("sslnegotiation", "sslNegotiation"),
          entry("target_session_attrs", "targetServerType"));

  private static final Map<String, Map<String, String>> DRIVER_VALUES_BY_OPTION =
      Map.of(
          "load_balance_hosts",
          Map.of("disable", "false", "random", "true"),
          "target_session_attrs",
          Map.of(
              "any", "any",
              "primary", "primary",
              "read-write", "primary",
              "standby", "secondary",
              "read-only", "secondary",
              "prefer-standby", "preferSecondary"));

  /** The driver reads {@code PGPASSFILE} itself. */
  private static final Map<String, String> OPTIONS_BY_VARIABLE =
      Map.ofEntries(
          entry("PGAPPNAME", "application_name"),
          entry("PGCHANNELBINDING", "channel_binding"),
          entry("PGCONNECT_TIMEOUT", "connect_timeout"),
          entry("PGDATABASE", "dbname"),
          entry("PGGSSENCMODE", "gssencmode"),
          entry("PGHOST", "host"),
          entry("PGKRBSRVNAME", "krbsrvname"),
          entry("PGLOADBALANCEHOSTS", "load_balance_hosts"),
          entry("PGOPTIONS", "options"),
          entry("PGPASSWORD", "password"),
          entry("PGPORT", "port"),
          entry("PGREQUIREAUTH", "require_auth"),
          entry("PGSSLCERT", "sslcert"),
          entry("PGSSLKEY", "sslkey"),
          entry("PGSSLMODE", "sslmode"),
          entry("PGSSLNEGOTIATION", "sslnegotiation"),
          entry("PGSSLROOTCERT", "sslrootcert"),
          entry("PGTARGETSESSIONATTRS", "target_session_attrs"),
          entry("PGUSER", "user"));

  private static final Set<String> UNSUPPORTED_VARIABLES =
      Set.of(
          "PGHOSTADDR",
          "PGMINPROTOCOLVERSION",
          "PGREQUIREPEER",
          "PGREQUIRESSL",
          "PGSERVICE",
          "PGSSLCERTMODE",
          "PGSSLCRL",
          "PGSSLCRLDIR",
          "PGSSLMAXPROTOCOLVERSION",
          "PGSSLMINPROTOCOLVERSION",
          "PGSSLSNI");

  private PostgresOptions() {}

  static void applyEnvironment(Properties properties, Map<String, String> environment) {
    environment.forEach(
        (variable, value) -> {
          if (!value.isEmpty() && UNSUPPORTED_VARIABLES.contains(variable)) {
            throw new IllegalArgumentException(
                variable
                    + " is set, but the PostgreSQL driver cannot obey it; unset it, and give the host and sslmode in the URL of --database");
          }
          if (!value.isEmpty() && OPTIONS_BY_VARIABLE.get(variable) instanceof String option) {
            setOption(properties, option, value);
          }
        });
  }

  /** {@code option} is a name of libpq or of the driver. */
  static void setOption(Properties properties, String option, String value) {
    String property = PROPERTIES_BY_OPTION.getOrDefault(option, option);
    // The driver would apply a service file without this translation, and ignore its port.
    if (PGProperty.forName(property) == null || property.equals("service")) {
      // Text without a value can be the rest of a password that has an unencoded '&'.
      throw new IllegalArgumentException(
          "--database has an option that the PostgreSQL driver cannot obey"
              + (value.isEmpty() ? "" : ": '%s'; names are case-sensitive".formatted(option)));
    }
    if (option.equals("ssl") && !value.equalsIgnoreCase("false")) {
      // In libpq this replaces an earlier sslmode, to which the driver would give precedence.
      properties.remove("sslmode", "disable");
      properties.remove("sslmode", "allow");
      properties.remove("sslmode", "prefer");
    }
    properties.setProperty(property, translateValue(option, value));
  }

  private static String translateValue(String option, String value) {
    Map<String, String> driverValues = DRIVER_VALUES_BY_OPTION.get(option);
    if (driverValues == null) {
      return value;
    }
    if (driverValues.get(value) instanceof String driverValue) {
      return driverValue;
    }
    throw new IllegalArgumentException(
        "%s is '%s', expected one of %s"
            .formatted(option, value, driverValues.keySet().stream().sorted().toList()));
  }
}
