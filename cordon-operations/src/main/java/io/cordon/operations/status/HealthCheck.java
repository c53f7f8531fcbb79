package io.cordon.operations.status;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** Decides from a {@link StatusReport} whether a cluster has recovered from a restart or fault. */
record HealthCheck(JsonNode report, List<String> ignoredHosts) {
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
    report.path("groups").forEach(group -> checkGroup(group, toleratedCount, problems));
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
        || completeCount + toleratedCount < copyCount) {
      problems.add(
          "object %d has %d of %d members and %d of %d complete copies%s"
              .formatted(
                  group.path("object").asInt(),
                  memberCount,
                  replicaCount,
                  completeCount,
                  copyCount,
                  hasIncompleteLearner ? ", and an incomplete learner" : ""));
    }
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
