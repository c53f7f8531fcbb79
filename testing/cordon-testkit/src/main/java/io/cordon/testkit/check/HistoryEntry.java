package io.cordon.testkit.check;

import static java.util.Objects.requireNonNull;

import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.JsonLine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code history.jsonl}.
 *
 * @param atMs the scheduled time in the trace; negative for the preload and the read-back
 * @param execution present exactly if the outcome is certified
 */
public record HistoryEntry(
    Path file,
    int lineNumber,
    ModelRequest request,
    double atMs,
    long invokeNs,
    long completeNs,
    Outcome outcome,
    @Nullable Execution execution) {

  /** What the client learned. A refused request certainly did not execute. */
  public enum Outcome {
    CERTIFIED,
    REFUSED,
    UNKNOWN
  }

  /** What a receipt says. */
  public record Execution(
      ModelResult result,
      int object,
      long height,
      int index,
      long logTimeMs,
      List<String> signers) {}

  /** Reads and concatenates histories. */
  public static List<HistoryEntry> readHistories(List<Path> files) throws IOException {
    // Few signer lists are distinct, and unshared they would be most of the memory.
    Map<List<String>, List<String>> signerLists = new ConcurrentHashMap<>();
    try {
      return files.parallelStream()
          .flatMap(file -> readHistory(file, signerLists).stream())
          .collect(Collectors.toCollection(ArrayList::new));
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private static List<HistoryEntry> readHistory(
      Path file, Map<List<String>, List<String>> signerLists) {
    List<HistoryEntry> entries = new ArrayList<>();
    try {
      JsonLine.readLines(file, line -> entries.add(parseEntry(file, line, signerLists)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entries;
  }

  private static HistoryEntry parseEntry(
      Path file, JsonLine line, Map<List<String>, List<String>> signerLists) {
    JsonLine request = line.getObject("request");
    Outcome outcome = line.getEnum("outcome", Outcome.class);
    long invokeNs = line.getLong("invoke_ns");
    long completeNs = line.getLong("complete_ns");
    if (completeNs < invokeNs) {
      throw line.createError("complete_ns is less than invoke_ns");
    }
    Execution execution =
        outcome != Outcome.CERTIFIED
            ? null
            : new Execution(
                ModelResult.parseResult(line.getObject("result")),
                line.getIndex("object"),
                line.getLong("height"),
                line.getIndex("index"),
                line.getLong("log_time_ms"),
                signerLists.computeIfAbsent(line.getNames("signers"), names -> names));
    return new HistoryEntry(
        file,
        line.getLineNumber(),
        ModelRequest.parseRequest(request),
        request.getDouble("at_ms"),
        invokeNs,
        completeNs,
        outcome,
        execution);
  }

  /** Returns this entry with {@code offsetMs} added to its time in the trace. */
  public HistoryEntry shiftSchedule(double offsetMs) {
    return new HistoryEntry(
        file, lineNumber, request, atMs + offsetMs, invokeNs, completeNs, outcome, execution);
  }

  public boolean isTimed() {
    return atMs >= 0;
  }

  /** Returns the execution of a certified request. */
  public Execution getExecution() {
    return requireNonNull(execution);
  }

  /** Identifies the request in a message. */
  public String describeRequest() {
    return "%s of '%s' (%s line %d%s)"
        .formatted(
            Json.formatEnum(request.type()),
            request.prescriptionId(),
            file,
            lineNumber,
            execution == null
                ? ""
                : ", height " + execution.height() + ", index " + execution.index());
  }
}
