package io.cordon.manager;

import io.cordon.protocol.Roster;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.TextFiles;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.runtime.ChangeDisk;
import io.cordon.storage.ChangeDirectory;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * The settings of one host, from {@code manager.yaml}. Those that the file omits come from the
 * host's entry in the genesis membership.
 *
 * @param host the host's index in the membership
 * @param httpPort 0 turns the monitoring endpoint off
 */
public record ManagerConfig(
    String hostName,
    int host,
    int domain,
    String listenAddress,
    int port,
    int httpPort,
    Path dataDirectory,
    int maxClientConnections,
    int changeHistoryHours) {
  static final String FILE_NAME = "manager.yaml";
  static final String DEFAULT_DATA_DIRECTORY = "data";

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_BYTES = 64 << 10;
  private static final int MAX_PORT = 65_535;
  private static final int DEFAULT_MAX_CLIENT_CONNECTIONS = 4096;
  private static final int DEFAULT_CHANGE_HISTORY_HOURS = 72;
  private static final List<String> KEYS =
      List.of(
          "format_version",
          "host",
          "host_index",
          "domain_index",
          "listen_address",
          "port",
          "http_port",
          "data_directory",
          "max_client_connections",
          "change_history_hours");

  static String formatDefaultFile(String hostName) {
    return """
        format_version: %d
        host: '%s'

        # Optional. The address and the ports default to this host's entry in genesis.json.
        # listen_address: 0.0.0.0
        # port: 7400
        # http_port: 7401
        # data_directory: %s
        # max_client_connections: %d
        # change_history_hours: %d

        # A host that was added after genesis needs the address, both ports and its indexes.
        # host_index: 400
        # domain_index: 7
        """
        .formatted(
            FORMAT_VERSION,
            hostName.replace("'", "''"),
            DEFAULT_DATA_DIRECTORY,
            DEFAULT_MAX_CLIENT_CONNECTIONS,
            DEFAULT_CHANGE_HISTORY_HOURS);
  }

  static String formatAddedHostFile(int host, Host entry) {
    return """
    format_version: %d
    host: '%s'
    host_index: %d
    domain_index: %d
    listen_address: '%s'
    port: %d
    http_port: %d
    """
        .formatted(
            FORMAT_VERSION,
            entry.getName(),
            host,
            entry.getDomain(),
            entry.getAddress().replace("'", "''"),
            entry.getPort(),
            entry.getHttpPort());
  }

  static ManagerConfig readConfig(Path directory, Roster genesisRoster)
      throws InvalidFileException {
    Settings settings = new Settings(directory.resolve(FILE_NAME));
    settings.getInteger("format_version", FORMAT_VERSION, FORMAT_VERSION, null);
    String hostName = settings.getText("host", null);
    int host = findHostIndex(settings, hostName, genesisRoster);
    Host entry = genesisRoster.isKnownHost(host) ? genesisRoster.getHost(host) : null;
    return new ManagerConfig(
        hostName,
        host,
        entry == null
            ? settings.getInteger("domain_index", 0, Integer.MAX_VALUE, null)
            : entry.getDomain(),
        settings.getText("listen_address", entry == null ? null : entry.getAddress()),
        settings.getInteger("port", 1, MAX_PORT, entry == null ? null : entry.getPort()),
        settings.getInteger("http_port", 0, MAX_PORT, entry == null ? null : entry.getHttpPort()),
        directory.resolve(settings.getText("data_directory", DEFAULT_DATA_DIRECTORY)),
        settings.getInteger("max_client_connections", 1, 1 << 20, DEFAULT_MAX_CLIENT_CONNECTIONS),
        settings.getInteger("change_history_hours", 0, 1 << 20, DEFAULT_CHANGE_HISTORY_HOURS));
  }

  ManagerConfig withOverrides(String newListenAddress, Path newDataDirectory) {
    return new ManagerConfig(
        hostName,
        host,
        domain,
        newListenAddress,
        port,
        httpPort,
        newDataDirectory,
        maxClientConnections,
        changeHistoryHours);
  }

  ChangeDisk createChangeDisk() {
    return new ChangeDirectory(dataDirectory, Duration.ofHours(changeHistoryHours).toMillis());
  }

  private static int findHostIndex(Settings settings, String hostName, Roster genesisRoster)
      throws InvalidFileException {
    if (settings.values.containsKey("host_index")) {
      return settings.getInteger("host_index", 0, Integer.MAX_VALUE, null);
    }
    return genesisRoster
        .findHost(hostName)
        .orElseThrow(
            () ->
                new InvalidFileException(
                    settings.file,
                    "host "
                        + hostName
                        + " is not in genesis.json; a host that was added later needs host_index"));
  }

  /** The file's scalars by key. A getter whose default is null requires its key. */
  private static final class Settings {
    private final Path file;
    private final Map<String, ScalarNode> values = new HashMap<>();

    Settings(Path file) throws InvalidFileException {
      this.file = file;
      for (NodeTuple entry : parseMapping(file).getValue()) {
        String key =
            entry.getKeyNode() instanceof ScalarNode name
                ? name.getValue().toLowerCase(Locale.ROOT)
                : "";
        if (!KEYS.contains(key)) {
          throw createError(
              entry.getKeyNode(), "setting '" + key + "' is unknown; expected one of " + KEYS);
        }
        if (!(entry.getValueNode() instanceof ScalarNode value) || value.getValue().isBlank()) {
          throw createError(entry.getKeyNode(), key + " needs a single value");
        }
        if (value.getTag().equals(Tag.NULL)) {
          throw createError(
              value, key + " is null; give a value, or remove the line for the default");
        }
        if (value.getValue().startsWith("~") || value.getValue().startsWith("$")) {
          throw createError(value, key + " starts with ~ or $, which are not expanded");
        }
        if (values.put(key, value) != null) {
          throw createError(entry.getKeyNode(), key + " is set twice");
        }
      }
    }

    String getText(String key, @Nullable String defaultValue) throws InvalidFileException {
      ScalarNode value = values.get(key);
      if (value != null) {
        return value.getValue();
      }
      if (defaultValue == null) {
        throw new InvalidFileException(file, key + " is required");
      }
      return defaultValue;
    }

    int getInteger(String key, int minimum, int maximum, @Nullable Integer defaultValue)
        throws InvalidFileException {
      String text = getText(key, defaultValue == null ? null : defaultValue.toString());
      int number = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
      if (number < minimum || number > maximum) {
        String expected = minimum == maximum ? String.valueOf(minimum) : minimum + " to " + maximum;
        throw createError(values.get(key), "%s is %s, expected %s".formatted(key, text, expected));
      }
      return number;
    }

    private InvalidFileException createError(@Nullable Node node, String reason) {
      String line = node == null ? "" : "line " + (node.getStartMark().getLine() + 1) + ": ";
      return new InvalidFileException(file, line + reason);
    }

    private static MappingNode parseMapping(Path file) throws InvalidFileException {
      try {
        if (new Yaml()
                .compose(new StringReader(TextFiles.readTextWithPlainSpaces(file, MAX_FILE_BYTES)))
            instanceof MappingNode mapping) {
          return mapping;
        }
        throw new InvalidFileException(file, "is not a YAML mapping of settings");
      } catch (YAMLException e) {
        throw new InvalidFileException(file, "is not valid YAML: " + e.getMessage());
      }
    }
  }
}
