package io.cordon.operations.status;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.client.VerifiedState;
import io.cordon.cluster.state.MissingCopies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.proto.Parameters;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides from a {@link StatusReport} whether a cluster has recovered from a restart or fault.
 *
 * @param canBuildCopy the result of {@link MissingCopies#canBuildCopy}
 * @param requiredCopyCount f + 2, below which an object raises an alert
 */
record HealthCheck(
    JsonNode report, List<String> ignoredHosts, boolean canBuildCopy, int requiredCopyCount) {
  static HealthCheck createCheck(
      Parameters parameters, VerifiedState state, JsonNode report, List<String> ignoredHosts) {
    return new HealthCheck(
        report,
        ignoredHosts,
        new MissingCopies(parameters, state.getRoster(), state.getGlobalState(), state.listViews())
            .canBuildCopy(),
        Endorsements.getRequiredDomainCount(state.getRoster()));
  }

  /** Describes the missing copies that {@link #listProblems} omits for lack of capacity. */
  List<String> listWarnings() {
    List<JsonNode> groups =
        report.path("groups").valueStream().filter(this::lacksOnlyCapacity).toList();
    return groups.isEmpty()
        ? List.of()
        : List.of(
            "%d objects, such as object %d, have fewer copies than their copy_count, because no available host has capacity for them"
                .formatted(groups.size(), groups.getFirst().path("object").asInt()));
  }

  List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    report.path("problems").forEach(problem -> problems.add(problem.asText()));
    if (report.path("exclusion_alarm").asBoolean()) {
      problems.add(
          "the exclusion alarm is raised: more domains are proven faulty than the cluster tolerates");
    }
    report.path("hosts").forEach(host -> checkHost(host, problems));
    // An object has one copy a domain, and a small cluster has no other domain for it.
    long toleratedCount = ignoredHosts.stream().map(this::findDomain).distinct().count();
    StatusReport.listShards(report).forEach(group -> checkGroup(group, toleratedCount, problems));
    for (JsonNode split : report.path("pending_splits")) {
      problems.add("the split of objects " + split.path("objects").asText() + " is pending");
    }
    return problems;
  }

  private void checkHost(JsonNode host, List<String> problems) {
    String name = host.path("name").asText();
    String state = host.path("state").asText();
    String notReadyReason = host.at("/reported/not_ready_reason").asText("unreachable");
    if (isIgnored(name) || state.equals("excluded")) {
      return;
    }
    if (!notReadyReason.isEmpty()) {
      problems.add("host " + name + " is not ready: " + notReadyReason);
    } else if (!state.equals("active")) {
      problems.add("host " + name + " has the state " + state);
    }
  }

  private void checkGroup(JsonNode group, long toleratedCount, List<String> problems) {
    int memberCount = group.path("members").size();
    int replicaCount = group.path("target_replica_count").asInt();
    int completeCount = group.path("complete_copy_count").asInt();
    int copyCount = group.path("copy_count").asInt();
    boolean hasIncompleteLearner =
        group
            .path("learners")
            .valueStream()
            .anyMatch(
                learner ->
                    !learner.path("complete").asBoolean()
                        && !learner.path("successor").asBoolean()
                        && !isIgnored(learner.path("host").asText()));
    if (hasIncompleteLearner
        || memberCount < Math.min(replicaCount, completeCount)
        || (completeCount + toleratedCount < copyCount && !lacksOnlyCapacity(group))) {
      problems.add(
          "shard %d has %d of %d members and %d of %d complete copies%s"
              .formatted(
                  group.path("shard").asInt(),
                  memberCount,
                  replicaCount,
                  completeCount,
                  copyCount,
                  hasIncompleteLearner ? ", and an incomplete learner" : ""));
    }
  }

  /**
   * A member can use a host's last slot, and a required copy evicts a learner, so both are awaited.
   */
  private boolean lacksOnlyCapacity(JsonNode group) {
    int completeCount = group.path("complete_copy_count").asInt();
    int copyCount = group.path("copy_count").asInt();
    return !canBuildCopy
        && completeCount < copyCount
        && group.path("members").size() >= group.path("target_replica_count").asInt()
        && (completeCount >= requiredCopyCount || copyCount < requiredCopyCount);
  }

  private boolean isIgnored(String hostName) {
    return ignoredHosts.stream().anyMatch(hostName::equalsIgnoreCase);
  }

  private String findDomain(String hostName) {
    return report
        .path("hosts")
        .valueStream()
        .filter(host -> host.path("name").asText().equalsIgnoreCase(hostName))
        .map(host -> host.path("domain").asText())
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("host " + hostName + " does not exist"));
  }
}
