package io.cordon.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Combines the lists {@code host} and {@code port} by libpq's rules. */
final class PostgresServers {
  private static final Pattern SERVER =
      Pattern.compile("(?:\\[(?<literal>[^]]+)]|(?<name>[^:]*))(?::(?<port>.*))?");
  private static final Pattern TCP_HOST = Pattern.compile("[\\w.:%-]+");

  private PostgresServers() {}

  /** Applies the hosts and ports of a URL. An omitted list keeps the environment's value. */
  static void applyAuthority(Properties properties, String authority) {
    List<String> hosts = new ArrayList<>();
    List<String> ports = new ArrayList<>();
    for (String text : authority.split(",", -1)) {
      Matcher server = SERVER.matcher(text);
      if (!server.matches()) {
        throw new IllegalArgumentException("--database has an invalid host");
      }
      hosts.add(server.group("literal") instanceof String literal ? literal : server.group("name"));
      ports.add(server.group("port") instanceof String port ? port : "");
    }
    if (!hosts.equals(List.of(""))) {
      properties.setProperty("PGHOST", String.join(",", hosts));
    }
    if (!ports.equals(List.of(""))) {
      properties.setProperty("PGPORT", String.join(",", ports));
    }
  }

  /**
   * Returns the authority of the driver's URL. Messages quote no value, which can be a part of a
   * password that is not percent-encoded.
   */
  static String formatAuthority(Properties properties) {
    String[] hosts = properties.getProperty("PGHOST", "").split(",", -1);
    String[] ports = properties.getProperty("PGPORT", "").split(",", -1);
    if (ports.length != 1 && ports.length != hosts.length) {
      throw new IllegalArgumentException(
          "port or PGPORT has %d values for %d hosts".formatted(ports.length, hosts.length));
    }
    List<String> servers = new ArrayList<>();
    for (int index = 0; index < hosts.length; index++) {
      String host = hosts[index];
      String port = ports[ports.length == 1 ? 0 : index].strip();
      if (!TCP_HOST.matcher(host).matches()) {
        throw new IllegalArgumentException(
            "the host of --database, or PGHOST, must be a name or an IP address; the PostgreSQL driver cannot use a Unix socket");
      }
      if (!port.matches("[0-9]{0,5}")) {
        throw new IllegalArgumentException("the port of --database, or PGPORT, must be a number");
      }
      servers.add(
          (host.contains(":") ? "[" + host + "]" : host) + (port.isEmpty() ? "" : ":" + port));
    }
    return String.join(",", servers);
  }
}
