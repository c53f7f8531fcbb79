package io.cordon.gateway;

import com.fasterxml.jackson.core.Base64Variant;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;

/** Strict JSON: a repeated key, trailing text or deep nesting is an error. */
public final class Json {
  private static final int MAX_NESTING_DEPTH = 32;
  private static final int INITIAL_LINE_BYTES = 512;
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  // The table of names outlives a request, and callers choose the names.
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private static final ObjectReader TREE_READER = MAPPER.readerFor(JsonNode.class);
  private static final ObjectReader RESPONSE_READER =
      TREE_READER.with(
          MAPPER
              .getFactory()
              .rebuild()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(2 * MAX_NESTING_DEPTH)
                      .maxNumberLength(2 * StreamReadConstraints.DEFAULT_MAX_NUM_LEN)
                      .build())
              .build());
  private static final ObjectReader UNTYPED_READER = MAPPER.readerFor(Object.class);

  private Json() {}

  /**
   * Parses one JSON object.
   *
   * @throws IllegalArgumentException with the line and cause
   */
  public static ObjectNode parseObject(byte[] bytes) {
    return parseValue(bytes, TREE_READER, ObjectNode.class);
  }

  /**
   * As {@link #parseObject}, with room for the echo of a request, which is one level deeper and may
   * have longer numbers.
   */
  public static ObjectNode parseResponse(byte[] bytes) {
    return parseValue(bytes, RESPONSE_READER, ObjectNode.class);
  }

  /** As {@link #parseObject}, into mutable maps and lists. */
  @SuppressWarnings("unchecked") // The keys of a JSON object are strings.
  public static Map<String, Object> parseMap(byte[] bytes) {
    return parseValue(bytes, UNTYPED_READER, Map.class);
  }

  private static <T> T parseValue(byte[] bytes, ObjectReader reader, Class<T> objectType) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      // Jackson's own decoder accepts overlong sequences, which would give one id several
      // spellings.
      String text = StandardCharsets.UTF_8.newDecoder().decode(input).toString();
      String json = text.startsWith("\uFEFF") ? text.substring(1) : text;
      Object value = json.isBlank() ? json : reader.readValue(json);
      if (objectType.isInstance(value)) {
        return objectType.cast(value);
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
    return encodeLine(tree);
  }

  /**
   * Returns a much smaller node that can only be written. Parsing its encoding gives {@code tree}
   * again, so a whole decimal keeps a fraction.
   */
  static JsonNode compactTree(JsonNode tree) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(INITIAL_LINE_BYTES);
    try (JsonGenerator generator = new DecimalGenerator(MAPPER.createGenerator(output))) {
      MAPPER.writeValue(generator, tree);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return MAPPER
        .getNodeFactory()
        .rawValueNode(new RawValue(output.toString(StandardCharsets.UTF_8)));
  }

  /** Encodes a tree, or maps, lists and scalars, with a final line feed. */
  public static byte[] encodeLine(Object value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(INITIAL_LINE_BYTES);
    writeLine(value, output);
    return output.toByteArray();
  }

  /** As {@link #encodeLine}. It closes {@code output}. */
  static void writeLine(Object value, OutputStream output) {
    try (JsonGenerator generator = new Base64Generator(MAPPER.createGenerator(output))) {
      MAPPER.writeValue(generator, value);
      generator.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class DecimalGenerator extends JsonGeneratorDelegate {
    DecimalGenerator(JsonGenerator generator) {
      super(generator, /* delegateCopyMethods= */ false);
    }

    @Override
    public void writeNumber(BigDecimal value) throws IOException {
      super.writeNumber(value.scale() == 0 ? value.setScale(1) : value);
    }
  }

  /** Uses the JDK's vectorized base64 encoder. Jackson's own took 9% of the gateway's time. */
  private static final class Base64Generator extends JsonGeneratorDelegate {
    Base64Generator(JsonGenerator generator) {
      super(generator, /* delegateCopyMethods= */ false);
    }

    @Override
    public void writeBinary(Base64Variant variant, byte[] data, int offset, int length)
        throws IOException {
      ByteBuffer text = Base64.getEncoder().encode(ByteBuffer.wrap(data, offset, length));
      writeRawUTF8String(text.array(), 0, text.limit());
    }
  }
}
