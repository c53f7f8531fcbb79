package io.cordon.testkit.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * One JSON object of a JSON Lines file, with field names in lower case. Every accessor throws an
 * {@link InputException} that names the file, the line and the field.
 */
public final class JsonLine {
  private static final int MAX_LINE_BYTES = 1 << 20;

  private final Path file;
  private final int lineNumber;
  private final ObjectNode fields = Json.MAPPER.createObjectNode();

  private JsonLine(Path file, int lineNumber, JsonNode node) {
    this.file = file;
    this.lineNumber = lineNumber;
    if (!node.isObject()) {
      throw createError("expected a JSON object");
    }
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      if (fields.replace(field.getKey().toLowerCase(Locale.ROOT), field.getValue()) != null) {
        throw createError("field '" + field.getKey() + "' appears twice");
      }
    }
  }

  /** Passes each line that is not blank to {@code consumer}. A {@code .gz} file is decompressed. */
  public static void readLines(Path file, Consumer<JsonLine> consumer) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new InputException(file + " is not a readable file");
    }
    // ISO 8859-1 passes the bytes through. The parser then handles a byte-order mark, and reports
    // malformed UTF-8 for the line that has it.
    try (InputStream input = Files.newInputStream(file);
        BufferedReader reader =
            new BufferedReader(
                new InputStreamReader(
                    file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input,
                    ISO_8859_1))) {
      int lineNumber = 0;
      for (String text = reader.readLine(); text != null; text = reader.readLine()) {
        lineNumber++;
        JsonNode node = parseLine(file, lineNumber, text);
        if (!node.isMissingNode()) {
          consumer.accept(new JsonLine(file, lineNumber, node));
        }
      }
    }
  }

  private static JsonNode parseLine(Path file, int lineNumber, String text) {
    if (text.length() > MAX_LINE_BYTES) {
      throw createError(file, lineNumber, "the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    try {
      // The parser looks for a byte-order mark only in input of four bytes or more.
      return Json.MAPPER.readTree((text + "\n").getBytes(ISO_8859_1));
    } catch (IOException e) {
      String cause =
          e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
      throw createError(file, lineNumber, "not valid UTF-8 JSON: " + cause);
    }
  }

  public InputException createError(String cause) {
    return createError(file, lineNumber, cause);
  }

  private static InputException createError(Path file, int lineNumber, String cause) {
    return new InputException(file + " line " + lineNumber + ": " + cause);
  }

  public int getLineNumber() {
    return lineNumber;
  }

  public ObjectNode getFields() {
    return fields;
  }

  public boolean hasField(String name) {
    return fields.hasNonNull(name);
  }

  public JsonLine getObject(String name) {
    return new JsonLine(file, lineNumber, getField(name, JsonNode::isObject, "an object"));
  }

  public double getDouble(String name) {
    return getField(name, node -> node.isNumber() && Double.isFinite(node.asDouble()), "a number")
        .asDouble();
  }

  public long getLong(String name) {
    return getField(name, JsonLine::isLong, "an integer").asLong();
  }

  public int getIndex(String name) {
    return getField(
            name,
            node -> isLong(node) && node.canConvertToInt() && node.asInt() >= 0,
            "an integer from 0")
        .asInt();
  }

  public boolean getBoolean(String name) {
    return getField(name, JsonNode::isBoolean, "true or false").asBoolean();
  }

  public String getString(String name) {
    return getField(name, JsonNode::isTextual, "a string").asText();
  }

  /** Returns a list of names in lower case. One string counts as a comma-separated list. */
  public List<String> getNames(String name) {
    JsonNode value =
        getField(
            name,
            node ->
                node.isTextual()
                    || (node.isArray() && node.valueStream().allMatch(JsonNode::isTextual)),
            "a list of names");
    Stream<String> names =
        value.isArray()
            ? value.valueStream().map(JsonNode::asText)
            : Arrays.stream(value.asText().split(",", -1));
    return names.map(item -> item.strip().toLowerCase(Locale.ROOT)).toList();
  }

  public <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    String text = getString(name);
    for (E constant : type.getEnumConstants()) {
      if (Json.formatEnum(constant).equalsIgnoreCase(text)) {
        return constant;
      }
    }
    List<String> expected = Arrays.stream(type.getEnumConstants()).map(Json::formatEnum).toList();
    throw createError(name + " must be one of " + expected + ", got '" + text + "'");
  }

  /** Returns whether {@code node} is an integer that fits in a long, such as 30 or 30.0. */
  public static boolean isLong(JsonNode node) {
    return node.canConvertToExactIntegral() && node.canConvertToLong();
  }

  private JsonNode getField(String name, Predicate<JsonNode> isValid, String expected) {
    JsonNode value = fields.path(name);
    if (!isValid.test(value)) {
      throw createError(
          name
              + " must be "
              + expected
              + (value.isMissingNode() ? " but is missing" : ", got " + value));
    }
    return value;
  }
}
