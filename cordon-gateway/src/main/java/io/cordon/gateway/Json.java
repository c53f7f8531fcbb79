package io.cordon.gateway;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;

/** Strict JSON: a repeated key, trailing text or deep nesting is an error. */
public final class Json {
  private static final int MAX_NESTING_DEPTH = 32;
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private Json() {}

  /**
   * Parses one JSON object.
   *
   * @throws IllegalArgumentException with the line and cause
   */
  public static ObjectNode parseObject(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      // Jackson's own decoder accepts overlong sequences, which would give one id several
      // spellings.
      String text = StandardCharsets.UTF_8.newDecoder().decode(input).toString();
      if (MAPPER.readTree(text.startsWith("\uFEFF") ? text.substring(1) : text)
          instanceof ObjectNode object) {
        return object;
      }
      throw new IllegalArgumentException("the JSON value is not an object");
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String position =
          location == null
              ? ""
              : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
      // Some messages end with advice on configuring the parser, which a user cannot follow.
      String reason =
          e.getOriginalMessage().replaceFirst(": enable `.*| \\(not recognized as one .*", "");
      throw new IllegalArgumentException("malformed JSON" + position + ": " + reason, e);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(
          "malformed JSON: the text is not UTF-8 at byte " + input.position(), e);
    }
  }

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Converts maps, lists, records and scalars. */
  public static JsonNode convertToTree(Object value) {
    return MAPPER.valueToTree(value);
  }

  public static Map<String, Object> convertToMap(ObjectNode object) {
    return MAPPER.convertValue(object, new TypeReference<Map<String, Object>>() {});
  }

  public static byte[] encodeTree(JsonNode tree) {
    try {
      byte[] json = MAPPER.writeValueAsBytes(tree);
      byte[] line = Arrays.copyOf(json, json.length + 1);
      line[json.length] = '\n';
      return line;
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
