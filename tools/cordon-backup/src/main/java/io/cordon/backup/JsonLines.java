package io.cordon.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.gateway.Json;
import io.cordon.protocol.files.InvalidFileException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** Streams a file of one JSON object a line. Blank lines are skipped. */
public final class JsonLines {
  /** Holds an exported prescription with the largest number of claims. */
  private static final int MAX_LINE_BYTES = 64 << 20;

  private static final int BUFFER_BYTES = 64 << 10;

  /** Throws {@link IllegalArgumentException} to refuse a line. */
  public interface LineHandler {
    void handleLine(byte[] line, int lineNumber) throws IOException;
  }

  /** Throws {@link IllegalArgumentException} to refuse a parsed line. */
  interface FieldsHandler {
    void handleFields(Map<String, Object> fields) throws IOException;
  }

  private JsonLines() {}

  /** Reports an {@link IllegalArgumentException} from {@code handler} with the line number. */
  public static void readLines(Path file, ObjIntConsumer<Map<String, Object>> handler)
      throws IOException {
    splitLines(
        file, Decryption.NONE, (line, lineNumber) -> handler.accept(parseLine(line), lineNumber));
  }

  static Map<String, Object> parseLine(byte[] line) {
    return Json.parseMap(line);
  }

  /** Parses {@code line} in parallel with others. Errors are reported in the order of the lines. */
  static void addParseTask(
      OrderedBatch batch, Path file, byte[] line, int lineNumber, FieldsHandler handler)
      throws IOException {
    batch.addTask(
        line.length,
        () -> {
          Supplier<Map<String, Object>> fields = parseAndDeferError(line);
          return () -> {
            try {
              handler.handleFields(fields.get());
            } catch (IllegalArgumentException e) {
              throw createLineError(file, lineNumber, e);
            }
          };
        });
  }

  private static Supplier<Map<String, Object>> parseAndDeferError(byte[] line) {
    try {
      Map<String, Object> fields = parseLine(line);
      return () -> fields;
    } catch (IllegalArgumentException e) {
      return () -> {
        throw e;
      };
    }
  }

  static void splitLines(Path file, Decryption decryption, LineHandler handler) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new InvalidFileException(file, "does not exist or is not a regular file");
    }
    try (InputStream input = decryption.openFile(file)) {
      splitLines(input, file, handler);
    }
  }

  /** Error messages name {@code input} as {@code file}. */
  public static void splitLines(InputStream input, Path file, LineHandler handler)
      throws IOException {
    int lineNumber = 1;
    try {
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      byte[] buffer = new byte[BUFFER_BYTES];
      byte previous = 0;
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        int start = 0;
        for (int index = 0; index < count; index++) {
          byte next = buffer[index];
          if (next == 0) {
            throw new IllegalArgumentException("the file is not UTF-8 text");
          }
          if (next == '\n' && previous == '\r') {
            start = index + 1;
          } else if (next == '\n' || next == '\r') {
            appendBytes(line, buffer, start, index);
            finishLine(line, lineNumber, handler);
            lineNumber++;
            start = index + 1;
          }
          previous = next;
        }
        appendBytes(line, buffer, start, count);
      }
      finishLine(line, lineNumber, handler);
    } catch (IllegalArgumentException e) {
      throw createLineError(file, lineNumber, e);
    }
  }

  private static InvalidFileException createLineError(
      Path file, int lineNumber, IllegalArgumentException cause) {
    return new InvalidFileException(
        file,
        "line "
            + lineNumber
            + ": "
            + String.valueOf(cause.getMessage()).replace(" at line 1, column", " at column"));
  }

  private static void appendBytes(ByteArrayOutputStream line, byte[] buffer, int start, int end) {
    if (line.size() + end - start > MAX_LINE_BYTES) {
      checkLineFormat(decodeLine(line));
      throw new IllegalArgumentException("the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    line.write(buffer, start, end - start);
  }

  private static void finishLine(ByteArrayOutputStream line, int lineNumber, LineHandler handler)
      throws IOException {
    String text = decodeLine(line);
    if (!text.isEmpty()) {
      checkLineFormat(text);
      handler.handleLine(line.toByteArray(), lineNumber);
    }
    line.reset();
  }

  private static String decodeLine(ByteArrayOutputStream line) {
    return line.toString(UTF_8).replace("\uFEFF", "").strip();
  }

  /**
   * Names the formats that are mistaken for JSON Lines, for which a parser's error does not help.
   */
  private static void checkLineFormat(String text) {
    if (text.startsWith("[")) {
      throw new IllegalArgumentException(
          "a JSON array starts here, expected one object a line; convert the file with jq -c '.[]'");
    } else if (text.equals("{")) {
      throw new IllegalArgumentException(
          "the object continues on the next line, expected one object a line; convert the file with jq -c .");
    } else if (!text.startsWith("{") && !text.isEmpty()) {
      throw new IllegalArgumentException(
          "the line does not start with '{', expected one JSON object a line");
    }
  }
}
