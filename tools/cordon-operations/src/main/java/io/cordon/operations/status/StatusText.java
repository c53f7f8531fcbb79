package io.cordon.operations.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.operations.TextTable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Renders a {@link StatusReport} for a terminal. Long lists show only what needs attention. */
final class StatusText {
  private static final int MAX_FULL_LIST_LENGTH = 24;

  private StatusText() {}

  static List<String> formatReport(ObjectNode report, boolean showMembers) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Cluster %s (%.12s): %s"
            .formatted(
                report.path("name").asText(),
                report.path("cluster_id").asText(),
                report.path("serving").asBoolean() ? "serving" : "NOT SERVING"));
    if (report.path("certified").asBoolean()) {
      lines.add(
          "Epoch %s, commit %s, certified %s ms ago. The log needs %s domains and tolerates %s."
              .formatted(
                  report.path("epoch"),
                  report.path("commit_index"),
                  report.path("state_age_ms"),
                  report.path("domain_quorum"),
                  report.path("max_faulty_domains")));
      lines.add(formatCopies(report.path("groups")));
    }
    report.path("problems").forEach(problem -> lines.add("Problem: " + problem.asText()));
    report.path("warnings").forEach(warning -> lines.add("Warning: " + warning.asText()));
    if (report.path("exclusion_alarm").asBoolean()) {
      lines.add(
          "ALARM: automatic exclusions have reached their limit, and further domains are proven faulty: "
              + TextTable.formatCell(report.path("pending_exclusions")));
    }
    for (JsonNode split : report.path("pending_splits")) {
      lines.add(
          "Pending split: objects "
              + split.path("objects").asText()
              + (split.has("replica_count")
                  ? ", to " + split.path("replica_count") + " replicas"
                  : ""));
    }
    if (!showMembers) {
      lines.addAll(formatDomains(report.path("domains")));
      lines.addAll(formatHosts(report.path("hosts")));
    }
    lines.addAll(formatShards(StatusReport.listShards(report)));
    if (showMembers) {
      lines.addAll(formatMembers(report.path("groups").path(0).path("members")));
      lines.addAll(formatLearners(report.path("groups").path(0).path("learners")));
    } else if (report.path("certified").asBoolean()) {
      lines.addAll(formatSanctions(report));
      lines.addAll(SecurityStatus.formatLines(report));
    }
    return lines;
  }

  private static String formatCopies(JsonNode groups) {
    long incompleteCount =
        groups.valueStream().filter(group -> !group.path("copies_complete").asBoolean()).count();
    return incompleteCount == 0
        ? "Copies: complete."
        : "Copies: INCOMPLETE for %d of %d objects.".formatted(incompleteCount, groups.size());
  }

  private static List<String> formatDomains(JsonNode domains) {
    TextTable table =
        new TextTable(
            "DOMAIN", "STATE", "HOSTS", "REACHABLE", "REPLICAS", "VALIDATOR", "KEY AGE", "SITE");
    for (JsonNode domain : domains) {
      table.addRow(
          domain.path("name"),
          domain.path("state"),
          domain.path("host_count"),
          domain.path("reachable"),
          domain.path("replica_count"),
          domain.at("/reported/validator"),
          KeyAges.formatAge(domain.path("key_age_ms")),
          domain.path("site"));
    }
    return table.formatLines();
  }

  private static List<String> formatHosts(JsonNode hosts) {
    TextTable table = new TextTable("HOST", "STATE", "REPLICAS", "COPIES", "CAPACITY", "REPORTS");
    int omittedCount = 0;
    for (JsonNode host : hosts) {
      String reason = host.at("/reported/not_ready_reason").asText();
      String report = host.path("reachable").asBoolean() ? reason : "unreachable";
      boolean active = host.path("state").asText().equals("active");
      if (hosts.size() > MAX_FULL_LIST_LENGTH && active && report.isEmpty()) {
        omittedCount++;
        continue;
      }
      boolean queried = !host.path("state").asText().equals("excluded");
      table.addRow(
          host.path("name"),
          host.path("state"),
          host.path("replica_count"),
          host.path("copy_count"),
          host.path("capacity"),
          !queried ? "" : report.isEmpty() ? "ready" : report);
    }
    return appendSummary(table, omittedCount, "hosts are active and ready");
  }

  private static List<String> formatShards(List<JsonNode> groups) {
    TextTable table =
        new TextTable("SHARD", "OBJECTS", "VIEW", "HEIGHT", "MEMBERS", "QUORUM", "COPIES", "HOSTS");
    int omittedCount = 0;
    for (JsonNode group : groups) {
      JsonNode members = group.path("members");
      int replicaCount = group.path("target_replica_count").asInt();
      if (groups.size() > MAX_FULL_LIST_LENGTH
          && members.size() == replicaCount
          && group.path("copies_complete").asBoolean()) {
        omittedCount++;
        continue;
      }
      table.addRow(
          group.path("shard"),
          TextTable.abbreviateObjects(group.path("shard_objects").asText()),
          group.path("view"),
          group.path("height"),
          members.size()
              + "/"
              + replicaCount
              + (group.path("forming").asBoolean() ? " forming" : ""),
          group.path("quorum"),
          group.path("complete_copy_count") + "/" + group.path("copy_count"),
          String.join(" ", members.findValuesAsText("host")));
    }
    return appendSummary(table, omittedCount, "shards have all their members and copies");
  }

  private static List<String> formatMembers(JsonNode members) {
    TextTable table =
        new TextTable("HOST", "DOMAIN", "REPLICA", "JOINED", "PHASE", "EXECUTED", "STATE BYTES");
    for (JsonNode member : members) {
      table.addRow(
          member.path("host"),
          member.path("domain"),
          member.path("replica_id"),
          member.path("join_height"),
          member.at("/reported/phase"),
          member.at("/reported/executed_height"),
          member.at("/reported/state_bytes"));
    }
    return table.formatLines();
  }

  private static List<String> formatLearners(JsonNode learners) {
    TextTable table = new TextTable("LEARNER", "COPY");
    for (JsonNode learner : learners) {
      table.addRow(
          learner.path("host"), learner.path("complete").asBoolean() ? "complete" : "incomplete");
    }
    return table.formatLines();
  }

  private static List<String> formatSanctions(ObjectNode report) {
    List<String> purgatory = report.path("purgatory").findValuesAsText("host");
    List<String> lines = new ArrayList<>(List.of(""));
    lines.add("Purgatory: " + (purgatory.isEmpty() ? "none" : String.join(" ", purgatory)));
    if (report.path("exclusions").isEmpty()) {
      lines.add("Exclusions: none");
    }
    TextTable table = new TextTable("EXCLUDED", "TIME", "READMITTED", "CORROBORATED BY");
    for (JsonNode exclusion : report.path("exclusions")) {
      table.addRow(
          exclusion.path("domain"),
          Instant.ofEpochMilli(exclusion.path("log_time_ms").asLong()),
          exclusion.path("readmitted"),
          exclusion.path("corroborators"));
    }
    lines.addAll(table.formatLines());
    return lines;
  }

  private static List<String> appendSummary(TextTable table, int omittedCount, String summary) {
    List<String> lines = new ArrayList<>(table.formatLines());
    if (omittedCount > 0) {
      lines.addAll(List.of("", omittedCount + " " + summary + " (--json lists them)."));
    }
    return lines;
  }
}
