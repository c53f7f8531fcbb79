package io.cordon.backup;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.execution.ServiceEntries.HashedEntry;
import io.cordon.gateway.Json;
import io.cordon.protocol.ClientRoles;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.setup.CertifiedKeys;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;

/** The lines of an export. docs/backup.md defines them. */
public final class ExportFormat {
  /** Version 1 has no keys or jar digest in its header, and no checksums. */
  static final int FORMAT_VERSION = 2;

  static final String KIND = "kind";

  private ExportFormat() {}

  public static ObjectNode formatClient(Client client) {
    ObjectNode json = Json.createObject().put("id", client.getId()).put("name", client.getName());
    ArrayNode roles = json.putArray("roles");
    ClientRoles.listNames(client).forEach(roles::add);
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
      ClientRoles.addRole(client, String.valueOf(name));
    }
    return client.build();
  }

  static ObjectNode formatKeys(CertifiedKeys keys) {
    ObjectNode json =
        Json.createObject().put("operator_threshold", keys.operators().getThreshold());
    addKeys(json.putArray("operator_keys"), keys.operators().getPublicKeysList());
    addKeys(json.putArray("retired_keys"), keys.retiredKeys());
    return json;
  }

  /** Removes the fields that {@link #formatKeys} wrote. */
  static CertifiedKeys removeKeys(Map<String, Object> line) {
    return new CertifiedKeys(
        OperatorPolicy.newBuilder()
            .setThreshold(removeField(line, "operator_threshold", Integer.class))
            .addAllPublicKeys(removeKeyList(line, "operator_keys"))
            .build(),
        Set.copyOf(removeKeyList(line, "retired_keys")));
  }

  /** Detects an edit of an entry's fields, not a forgery. */
  static long computeChecksum(int object, HashedEntry entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
            .putInt(object)
            .putLong(entry.expiresAtMs())
            .flip());
    checksum.update(entry.keyHash().toByteArray());
    checksum.update(entry.value());
    return checksum.getValue();
  }

  private static void addKeys(ArrayNode array, Collection<ByteString> keys) {
    keys.forEach(key -> array.add(Base64.getEncoder().encodeToString(key.toByteArray())));
  }

  private static List<ByteString> removeKeyList(Map<String, Object> line, String name) {
    List<?> keys = removeField(line, name, List.class);
    return keys.stream()
        .map(key -> ByteString.copyFrom(Base64.getDecoder().decode(String.valueOf(key))))
        .toList();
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
}
