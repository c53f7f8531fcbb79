package io.cordon.operations.events;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.DomainExclusion;
import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.ManagementRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Downloads and verifies the management history, and returns each of its events once. */
public final class EventReader {
  private static final Set<String> LEADING_FIELDS = Set.of("time", "type", "id");

  private final CordonClient client;
  private final RecordChecker checker;
  private final @Nullable ClientKey auditKey;
  private final long timeoutMs;
  private EventDecoder decoder;
  private @Nullable VerifiedState knownState;

  /** With an {@code auditKey}, an exclusion also names the host and the kind of its evidence. */
  public EventReader(
      CordonClient client, RecordChecker checker, @Nullable ClientKey auditKey, long timeoutMs) {
    this.client = client;
    this.checker = checker;
    this.auditKey = auditKey;
    this.timeoutMs = timeoutMs;
    decoder = new EventDecoder(client.getCluster());
  }

  /**
   * Returns the events since the last successful call whose log time is at least {@code sinceMs}.
   */
  public List<ObjectNode> fetchEvents(long sinceMs) throws IOException {
    History history =
        knownState == null
            ? client.fetchHistory(timeoutMs)
            : client.fetchLaterHistory(knownState, timeoutMs);
    knownState = history.state();
    List<ObjectNode> events = new ArrayList<>();
    for (ManagementRecord record : history.records()) {
      if (record.getSequence() == 0) {
        decoder = new EventDecoder(client.getCluster());
      }
      List<ObjectNode> decodedEvents = decoder.decodeRecord(record);
      if (record.getLogTimeMs() >= sinceMs) {
        events.addAll(decodedEvents);
      }
    }
    for (ObjectNode event : events) {
      if (auditKey != null && event.path("type").asText().equals("exclusion")) {
        addEvidence(event, auditKey, history.state());
      }
    }
    return events;
  }

  /** Returns one line: the time, the type, and the other fields as {@code name=value}. */
  public static String formatEvent(ObjectNode event) {
    StringJoiner line = new StringJoiner(" ");
    line.add(event.path("time").asText()).add(event.path("type").asText());
    event.forEachEntry(
        (name, value) -> {
          if (!LEADING_FIELDS.contains(name)) {
            line.add(name + "=" + formatValue(value));
          }
        });
    return line.toString();
  }

  private static String formatValue(JsonNode value) {
    return value.asText().matches("[\\w.,-]+") ? value.asText() : value.toString();
  }

  /** The exclusion is certified without its evidence, so a failed download omits no event. */
  private void addEvidence(ObjectNode event, ClientKey key, VerifiedState state) {
    for (DomainExclusion exclusion : DomainExclusion.listExclusions(state.getChain())) {
      if (exclusion.epoch() == event.path("epoch").asLong()
          && exclusion.domainName().equals(event.path("domain").asText())) {
        try {
          ObjectNode report =
              checker.verifyFile(checker.exportExclusion(client, key, exclusion, timeoutMs));
          event
              .put("host", report.path("accused_host").asText())
              .put("evidence", report.path("evidence").asText());
        } catch (IOException | InvalidMessageException e) {
          event.put("evidence_error", e.getMessage());
        }
      }
    }
  }
}
