package io.cordon.testkit.load;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cordon.client.Outcome;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.files.TraceRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Writes {@code history.jsonl} on its own thread, so that disk stalls do not delay requests. */
public final class HistoryWriter implements AutoCloseable {
  enum Phase {
    PRELOAD,
    TIMED,
    READ_BACK
  }

  private final JsonGenerator output;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("history").daemon().factory());
  private volatile @Nullable Exception failure;

  public HistoryWriter(Path file) throws IOException {
    output = Json.MAPPER.createGenerator(Files.newBufferedWriter(file));
    output.setRootValueSeparator(null);
  }

  void recordRequest(TraceRequest request, Phase phase, long invokeNs, Outcome outcome) {
    long completeNs = HistoryClock.getTimeNs();
    executor.execute(
        () -> {
          try {
            output.writeStartObject();
            output.writeFieldName("request");
            output.writeRawValue(request.json());
            output.writeBooleanField("timed", phase == Phase.TIMED);
            output.writeStringField("phase", Json.formatEnum(phase));
            output.writeNumberField("invoke_ns", invokeNs);
            output.writeNumberField("complete_ns", completeNs);
            writeOutcome(outcome);
            output.writeEndObject();
            output.writeRaw('\n');
          } catch (IOException | RuntimeException e) {
            failure = e;
          }
        });
  }

  private void writeOutcome(Outcome outcome) throws IOException {
    switch (outcome) {
      case Outcome.Refused refused -> writeFailure("refused", refused.reason());
      case Outcome.Unknown unknown -> writeFailure("unknown", unknown.reason());
      case Outcome.Certified certified -> {
        output.writeStringField("outcome", "certified");
        output.writeFieldName("result");
        output.writeRawValue(Json.formatLine(decodeResult(certified)));
        output.writeNumberField("object", certified.getObject());
        output.writeNumberField("height", certified.getResult().getHeight());
        output.writeNumberField("index", certified.getResult().getIndex());
        output.writeNumberField("log_time_ms", certified.getResult().getLogTimeMs());
        output.writeArrayFieldStart("signers");
        for (String signer : certified.getSignerNames()) {
          output.writeString(signer);
        }
        output.writeEndArray();
      }
    }
  }

  private void writeFailure(String outcome, String reason) throws IOException {
    output.writeStringField("outcome", outcome);
    output.writeStringField("reason", reason);
  }

  /** A receipt for anything but a service result is recorded too, and the checker rejects it. */
  private static Map<String, Object> decodeResult(Outcome.Certified certified) {
    try {
      return PreparedRequest.CODEC.decodeResult(certified.getPayload());
    } catch (IllegalArgumentException e) {
      return Map.of("status", "UNDECODABLE");
    }
  }

  /** Throws if any line could not be written, because a partial history cannot be checked. */
  @Override
  public void close() throws IOException {
    executor.close();
    output.close();
    if (failure != null) {
      throw new IOException("cannot write the history: " + failure.getMessage(), failure);
    }
  }
}
