package io.cordon.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.protocol.crypto.Digests;
import java.util.HexFormat;
import java.util.List;

/**
 * A state for which only the claim of {@code hosts} vouches. A backup holds one if no host supplies
 * the settled checkpoint.
 *
 * @param root the root of the shard's state
 * @param orderedHeight the shard's ordered height in the last certified cluster state
 */
public record UncertifiedState(
    long height, ByteString root, List<String> hosts, long orderedHeight) {
  private static final int FORMAT_VERSION = 1;

  byte[] encodeJson(int object) {
    ObjectNode json =
        Json.createObject()
            .put("format_version", FORMAT_VERSION)
            .put("object", object)
            .put("height", height)
            .put("state_root", Digests.formatHex(root))
            .put("ordered_height", orderedHeight);
    hosts.forEach(json.putArray("hosts")::add);
    return Json.encodeTree(json);
  }

  /**
   * Throws IllegalArgumentException unless {@link #encodeJson} wrote {@code bytes} for {@code
   * object}.
   */
  static UncertifiedState decodeJson(byte[] bytes, int object) {
    ObjectNode json = Json.parseObject(bytes);
    UncertifiedState state =
        new UncertifiedState(
            json.path("height").asLong(),
            ByteString.copyFrom(HexFormat.of().parseHex(json.path("state_root").asText())),
            json.path("hosts").valueStream().map(JsonNode::asText).toList(),
            json.path("ordered_height").asLong());
    if (!Json.parseObject(state.encodeJson(object)).equals(json)) {
      throw new IllegalArgumentException(
          "expected the fields of format_version %d for object %d"
              .formatted(FORMAT_VERSION, object));
    }
    return state;
  }
}
