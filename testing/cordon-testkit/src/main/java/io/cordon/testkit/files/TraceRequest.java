package io.cordon.testkit.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One line of a trace.
 *
 * @param atMs the scheduled send time; negative for the preload
 * @param json the whole line, with field names in lower case
 */
public record TraceRequest(double atMs, int pharmacy, String json) {
  public static final int MAX_PHARMACY_COUNT = 1_000_000;

  /** The fields of a line that are not sent to the service. */
  public static final Set<String> SCHEDULE_FIELDS = Set.of("at_ms", "pharmacy");

  /** Stands for the {@code pharmacy} of a reversal, because a line's own names the caller. */
  public static final String CLAIM_PHARMACY_FIELD = "claim_pharmacy";

  /** Returns the request that a line's {@code fields} send to the service. */
  public static Map<String, Object> extractRequest(Map<String, Object> fields) {
    Map<String, Object> request = new HashMap<>(fields);
    request.keySet().removeAll(SCHEDULE_FIELDS);
    if (request.remove(CLAIM_PHARMACY_FIELD) instanceof Object pharmacy) {
      request.put("pharmacy", pharmacy);
    }
    return request;
  }

  /** Reads a trace. The service's fields are not checked: invalid ones are legitimate load. */
  public static List<TraceRequest> readTrace(Path file) throws IOException {
    List<TraceRequest> trace = new ArrayList<>();
    JsonLine.readLines(
        file,
        line -> {
          double atMs = line.getDouble("at_ms");
          if (!trace.isEmpty() && atMs < trace.getLast().atMs()) {
            throw line.createError(
                "at_ms " + atMs + " is less than the previous line's " + trace.getLast().atMs());
          }
          int pharmacy = line.getIndex("pharmacy");
          if (pharmacy >= MAX_PHARMACY_COUNT) {
            throw line.createError("pharmacy must be less than " + MAX_PHARMACY_COUNT);
          }
          trace.add(new TraceRequest(atMs, pharmacy, Json.formatLine(line.getFields())));
        });
    if (trace.isEmpty()) {
      throw new InputException(file + " has no requests");
    }
    return trace;
  }

  public boolean isPreload() {
    return atMs < 0;
  }
}
