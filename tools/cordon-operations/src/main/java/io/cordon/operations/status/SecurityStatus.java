package io.cordon.operations.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.gateway.Json;
import io.cordon.operations.TextTable;
import io.cordon.protocol.Abuses;
import io.cordon.protocol.Delegates;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Delegate;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Quarantine;
import io.cordon.protocol.proto.QuarantineSlot;
import io.cordon.protocol.proto.SuspectedDomain;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of {@code cordon status} for incident response. All of it is certified. */
record SecurityStatus(Roster roster, GlobalState globalState) {
  void addFields(ObjectNode report) {
    addKeys(report.putArray("responders"), Delegate.Scope.SCOPE_RESPONDER);
    addKeys(report.putArray("registrars"), Delegate.Scope.SCOPE_REGISTRAR);
    ArrayNode quarantines = report.putArray("quarantines");
    for (Quarantine quarantine : globalState.getQuarantinesList()) {
      ArrayNode hosts =
          quarantines
              .addObject()
              .put("name", Quarantines.getName(roster, quarantine))
              .put("domain", roster.getDomain(quarantine.getDomain()).getName())
              .put("start_time_ms", quarantine.getStartTimeMs())
              .put("end_time_ms", quarantine.getEndTimeMs())
              .put("reason", quarantine.getReason())
              .put("responder", quarantine.getResponderKey().toByteArray())
              .putArray("hosts");
      Quarantines.listHosts(roster, quarantine)
          .forEach(host -> hosts.add(roster.getHost(host).getName()));
    }
    addSuspicions(report.putArray("suspected_domains"));
    ArrayNode slots = report.putArray("quarantine_slots");
    for (QuarantineSlot slot : globalState.getQuarantineSlotsList()) {
      slots
          .addObject()
          .put("domain", roster.getDomain(slot.getDomain()).getName())
          .put("rebuilding", slot.hasReleaseMs());
    }
  }

  static List<String> formatLines(JsonNode report) {
    TextTable table = new TextTable("QUARANTINED", "UNTIL", "HOSTS", "REASON");
    for (JsonNode quarantine : report.path("quarantines")) {
      table.addRow(
          quarantine.path("name"),
          Instant.ofEpochMilli(quarantine.path("end_time_ms").asLong()),
          quarantine.path("hosts").size(),
          quarantine.path("reason"));
    }
    TextTable suspects = new TextTable("SUSPECTED", "SINCE", "CAUSES");
    for (JsonNode domain : report.path("suspected_domains")) {
      suspects.addRow(
          domain.path("name"),
          Instant.ofEpochMilli(domain.path("start_time_ms").asLong()),
          domain.path("causes"));
    }
    return Stream.concat(suspects.formatLines().stream(), table.formatLines().stream()).toList();
  }

  private void addSuspicions(ArrayNode domains) {
    Map<Integer, List<SuspectedDomain>> suspicionsByDomain =
        globalState.getSuspectedDomainsList().stream()
            .collect(
                Collectors.groupingBy(
                    SuspectedDomain::getDomain, TreeMap::new, Collectors.toList()));
    suspicionsByDomain.forEach(
        (domain, suspicions) ->
            domains
                .addObject()
                .put("name", roster.getDomain(domain).getName())
                .put(
                    "start_time_ms",
                    suspicions.stream().mapToLong(SuspectedDomain::getStartTimeMs).min().orElse(0))
                .set(
                    "causes",
                    Json.convertToTree(
                        suspicions.stream()
                            .map(item -> Abuses.formatAbuse(item.getAbuse()))
                            .sorted()
                            .toList())));
  }

  private void addKeys(ArrayNode keys, Delegate.Scope scope) {
    Delegates.listKeys(globalState.getDelegatesList(), scope)
        .forEach(key -> keys.add(key.toByteArray()));
  }
}
