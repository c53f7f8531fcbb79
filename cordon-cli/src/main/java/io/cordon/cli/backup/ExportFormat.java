package io.cordon.cli.backup;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Role;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The lines of an export. docs/backup.md defines them. */
public final class ExportFormat {
  static final int FORMAT_VERSION = 1;
  static final String KIND = "kind";

  private ExportFormat() {}

  public static ObjectNode formatClient(Client client) {
    ObjectNode json = Json.createObject().put("id", client.getId()).put("name", client.getName());
    ArrayNode roles = json.putArray("roles");
    client.getRolesList().forEach(role -> roles.add(formatRole(role)));
    return json.put("revoked", client.getRevoked())
        .put("rate_limit", client.getRateLimit())
        .put("public_key", Base64.getEncoder().encodeToString(client.getPublicKey().toByteArray()));
  }

  /** Removes the fields that {@link #formatClient} wrote. */
  static Client removeClient(Map<String, Object> line) {
    Client.Builder client =
        Client.newBuilder()
            .setId(removeField(line, "id", Integer.class))
            .setName(removeField(line, "name", String.class))
            .setRevoked(removeField(line, "revoked", Boolean.class))
            .setRateLimit(removeField(line, "rate_limit", Integer.class))
            .setPublicKey(ByteString.copyFrom(removeBytes(line, "public_key")));
    for (Object name : removeField(line, "roles", List.class)) {
      client.addRoles(
          Arrays.stream(Role.values())
              .filter(role -> role != Role.UNRECOGNIZED && formatRole(role).equals(name))
              .findFirst()
              .orElseThrow(() -> new IllegalArgumentException("role '" + name + "' is unknown")));
    }
    return client.build();
  }

  static <T> T removeField(Map<String, Object> line, String name, Class<T> type) {
    Object value = line.remove(name);
    if (value == null || !type.isInstance(value)) {
      throw new IllegalArgumentException(name + " is missing, mistyped or out of range");
    }
    return type.cast(value);
  }

  static long removeLong(Map<String, Object> line, String name) {
    return line.get(name) instanceof Integer
        ? removeField(line, name, Integer.class).longValue()
        : removeField(line, name, Long.class);
  }

  static byte[] removeBytes(Map<String, Object> line, String name) {
    return Base64.getDecoder().decode(removeField(line, name, String.class));
  }

  private static String formatRole(Role role) {
    return role.name().replace("ROLE_", "").toLowerCase(Locale.ROOT);
  }
}
