package io.cordon.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.api.ServiceCodec;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the fields of a JSON request that a codec encodes, by removing each in turn. A field's path
 * has no array indexes, so it names that field in all elements.
 */
final class EncodedFields {
  /** Each field costs up to two encodings of the request, on an event loop. */
  private static final int MAX_FIELDS = 128;

  private EncodedFields() {}

  /**
   * Returns whether {@code codec} encodes every field of {@code request} that {@code
   * referenceCodec} encodes, or false for more than {@link #MAX_FIELDS}.
   */
  static boolean coversFields(ServiceCodec codec, ServiceCodec referenceCodec, ObjectNode request) {
    Set<List<String>> paths = new HashSet<>();
    collectPaths(request, List.of(), paths);
    if (paths.size() > MAX_FIELDS) {
      return false;
    }
    byte[] payload = encodePayload(codec, request);
    byte[] referencePayload = encodePayload(referenceCodec, request);
    for (List<String> path : paths) {
      ObjectNode reduced = request.deepCopy();
      removeField(reduced, path);
      if (hasPayload(codec, reduced, payload)
          && !hasPayload(referenceCodec, reduced, referencePayload)) {
        return false;
      }
    }
    return true;
  }

  private static void collectPaths(JsonNode node, List<String> prefix, Set<List<String>> paths) {
    if (node.isArray()) {
      node.forEach(element -> collectPaths(element, prefix, paths));
    }
    node.forEachEntry(
        (name, value) -> {
          List<String> path = Stream.concat(prefix.stream(), Stream.of(name)).toList();
          paths.add(path);
          collectPaths(value, path, paths);
        });
  }

  private static void removeField(JsonNode node, List<String> path) {
    if (node.isArray()) {
      node.forEach(element -> removeField(element, path));
    } else if (path.size() > 1) {
      removeField(node.path(path.getFirst()), path.subList(1, path.size()));
    } else if (node instanceof ObjectNode object) {
      object.remove(path.getFirst());
    }
  }

  private static boolean hasPayload(ServiceCodec codec, ObjectNode request, byte[] expected) {
    try {
      return Arrays.equals(encodePayload(codec, request), expected);
    } catch (RuntimeException e) {
      // A codec can fail in any way without a required field.
      return false;
    }
  }

  private static byte[] encodePayload(ServiceCodec codec, ObjectNode request) {
    return codec.encodeRequest(Json.convertToMap(request)).payload();
  }
}
