package io.cordon.operations.delegate;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.gateway.Json;
import io.cordon.operations.Report;
import io.cordon.protocol.Quarantines;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** Turns a notification of Alertmanager's webhook into quarantines. */
public final class AlertHandler {
  /** A detector sets it deliberately. A label such as {@code host} names the scraped host. */
  private static final String TARGET_LABEL = "quarantine";

  /** A code point has at most 4 bytes. */
  private static final int MAX_REASON_CODE_POINTS = Quarantines.MAX_REASON_BYTES / 4;

  /** See {@link QuarantineSubmitter#quarantineTargets}. */
  public interface Submitter {
    Report quarantineTargets(List<String> names, String reason) throws IOException;
  }

  /** Alertmanager repeats a notification at once after 5xx, and at its next interval after 4xx. */
  record Response(int statusCode, List<String> lines) {}

  private final Submitter submitter;

  public AlertHandler(Submitter submitter) {
    this.submitter = submitter;
  }

  /** A resolved alert ends no quarantine, because an intruder can silence a detector. */
  synchronized Response handleNotification(byte[] body) {
    JsonNode alerts;
    try {
      alerts = Json.parseResponse(body).path("alerts");
    } catch (IllegalArgumentException e) {
      return new Response(400, List.of(String.valueOf(e.getMessage())));
    }
    if (!alerts.isArray()) {
      return new Response(400, List.of("the body has no list named alerts"));
    }
    Map<String, String> alertNamesByTarget = new TreeMap<>();
    for (JsonNode alert : alerts) {
      if (alert.path("status").asText().equalsIgnoreCase("firing")) {
        JsonNode labels = alert.path("labels");
        alertNamesByTarget.put(
            labels.path(TARGET_LABEL).asText().strip(), labels.path("alertname").asText());
      }
    }
    Response response = submitTargets(alertNamesByTarget);
    if (response.statusCode() / 100 != 4 || alertNamesByTarget.size() == 1) {
      return response;
    }
    // One wrong name, or one above a limit, must not protect the others.
    int statusCode = 200;
    List<String> lines = new ArrayList<>();
    for (Map.Entry<String, String> target : alertNamesByTarget.entrySet()) {
      response = submitTargets(Map.of(target.getKey(), target.getValue()));
      statusCode = Math.max(statusCode, response.statusCode());
      lines.addAll(response.lines());
    }
    return new Response(statusCode, lines);
  }

  private Response submitTargets(Map<String, String> alertNamesByTarget) {
    if (alertNamesByTarget.isEmpty()) {
      return new Response(200, List.of("No alert is firing."));
    }
    if (alertNamesByTarget.containsKey("")) {
      return new Response(400, List.of("a firing alert has no label named " + TARGET_LABEL));
    }
    String text = "alert " + String.join(" ", new TreeSet<>(alertNamesByTarget.values()));
    int[] reason =
        text.replaceAll("\\p{Cc}", " ").codePoints().limit(MAX_REASON_CODE_POINTS).toArray();
    try {
      Report report =
          submitter.quarantineTargets(
              List.copyOf(alertNamesByTarget.keySet()), new String(reason, 0, reason.length));
      return new Response(report.successful() ? 200 : 409, report.textLines());
    } catch (IllegalArgumentException e) {
      return new Response(400, List.of(String.valueOf(e.getMessage())));
    } catch (IOException | UncheckedIOException e) {
      return new Response(503, List.of(String.valueOf(e.getMessage())));
    }
  }
}
