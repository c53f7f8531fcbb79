package io.cordon.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.SessionKeys;
import io.cordon.protocol.proto.Request;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The signed origin of a payload: the JSON request, and the codec that encoded it.
 *
 * @param jarDigest empty for a service on the class path
 */
public record RequestAnnotation(ByteString jsonDigest, ByteString jarDigest) {
  /** Requests of releases before 0.3.0, and those that were never JSON, have no annotation. */
  public static Optional<RequestAnnotation> findAnnotation(Request request) {
    ByteString bytes = SessionKeys.getAnnotation(request);
    return bytes.size() == Digests.DIGEST_BYTES || bytes.size() == 2 * Digests.DIGEST_BYTES
        ? Optional.of(
            new RequestAnnotation(
                bytes.substring(0, Digests.DIGEST_BYTES), bytes.substring(Digests.DIGEST_BYTES)))
        : Optional.empty();
  }

  /** The digest does not depend on the order of keys or on the spelling of strings and numbers. */
  static ByteString hashJson(JsonNode request) {
    return ByteString.copyFrom(
        Digests.createSha256().digest(Json.encodeLine(normalizeValue(request))));
  }

  ByteString encodeAnnotation() {
    return jsonDigest.concat(jarDigest);
  }

  private static Object normalizeValue(JsonNode value) {
    if (value.isObject()) {
      Map<String, Object> fields = new TreeMap<>();
      value.forEachEntry((name, field) -> fields.put(name, normalizeValue(field)));
      return fields;
    }
    if (value.isArray()) {
      return value.valueStream().map(RequestAnnotation::normalizeValue).toList();
    }
    try {
      return value.isNumber() ? value.decimalValue().stripTrailingZeros() : value;
    } catch (ArithmeticException e) {
      // Without the trailing zeros, the scale would overflow.
      return value;
    }
  }
}
