package io.cordon.operations.request;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.ServiceCodec;
import io.cordon.backup.JsonLines;
import io.cordon.gateway.Json;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The lines of {@code request --batch}. All are checked before the first is sent. */
public final class BatchInput {
  public static final int MAX_REQUEST_BYTES = 64 << 10;
  private static final int MAX_REQUEST_COUNT = 1_000_000;
  private static final long MAX_TOTAL_BYTES = 256 << 20;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Line(int number, byte[] json) {}

  private final Path name;
  private final List<Line> lines = new ArrayList<>();
  private long byteCount;

  /** Reads {@code file}, which may be a pipe, or standard input for "-". */
  public BatchInput(Path file) throws IOException {
    boolean isStandardInput = file.toString().equals("-");
    name = isStandardInput ? Path.of("standard input") : file;
    if (!isStandardInput && (!Files.isReadable(file) || Files.isDirectory(file))) {
      throw new InvalidFileException(file, "does not exist or is not a readable file");
    }
    try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file)) {
      JsonLines.splitLines(input, name, this::addLine);
    }
  }

  public static ObjectNode parseRequest(byte[] json) {
    if (json.length > MAX_REQUEST_BYTES) {
      throw new IllegalArgumentException("the request exceeds " + MAX_REQUEST_BYTES + " bytes");
    }
    return Json.parseObject(json);
  }

  public ObjectNode getRequest(int index) {
    return parseRequest(lines.get(index).json());
  }

  public List<ByteString> computeRoutingKeys(ServiceCodec codec) throws InvalidFileException {
    List<ByteString> keys = new ArrayList<>();
    for (Line line : lines) {
      try {
        keys.add(ByteString.copyFrom(codec.encodeRequest(Json.parseMap(line.json())).routingKey()));
      } catch (IllegalArgumentException e) {
        throw new InvalidFileException(name, "line " + line.number() + ": " + e.getMessage());
      }
    }
    return keys;
  }

  private void addLine(byte[] json, int lineNumber) {
    byteCount += json.length;
    if (lines.size() == MAX_REQUEST_COUNT || byteCount > MAX_TOTAL_BYTES) {
      throw new IllegalArgumentException(
          "the batch exceeds %d requests or %d bytes; split it"
              .formatted(MAX_REQUEST_COUNT, MAX_TOTAL_BYTES));
    }
    ObjectNode _ = parseRequest(json);
    lines.add(new Line(lineNumber, json));
  }
}
