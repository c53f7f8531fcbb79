package io.cordon.testkit.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.testkit.check.Violation;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.load.LoadRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** {@code report.json}. docs/testing.md defines the fields. Absent parts were not measured. */
public record Report(
    @JsonUnwrapped LoadStatistics load,
    @JsonUnwrapped @Nullable Management management,
    List<Violation> violations,
    List<Violation> capturedViolations,
    List<Violation> undecided,
    @JsonUnwrapped @Nullable Managers managers,
    @JsonUnwrapped @Nullable Run run,
    List<RequestWindow> windows,
    List<Second> timeline) {
  private static final int MAX_PRINTED_FINDINGS = 20;

  /** From the certified management history. */
  public record Management(
      List<RecoveryAnalysis.Recovery> recoveries,
      long unattributedConvictions,
      SortedSet<String> excludedDomains,
      SortedSet<String> purgatoryHosts,
      SortedSet<Integer> capturedObjects,
      SortedSet<String> correctPurgatoryHosts,
      List<Sanction> correctHostSanctions,
      List<Sanction> substitutions,
      List<Split> splits,
      @Nullable RequestWindow beforeFault,
      @Nullable RequestWindow fromFault,
      List<HostileMemberStatistics> requestsByHostileMembers) {}

  /** From the manager processes. */
  public record Managers(double cpuUsPerRequest, double maxRssMib, long signatureVerifications) {}

  /** From the load process and the adversaries. */
  public record Run(
      double maxSendLagMs, LoadRunner.ReadBack readBack, List<JsonNode> adversaries) {}

  /** The requests scheduled in one second, and the cluster at its start. */
  public record Second(
      int second,
      long requestsSent,
      long requestsCertified,
      @Nullable Latency latencyMs,
      @Nullable Integer liveReplicaCount,
      @JsonUnwrapped ProcessUsage.@Nullable Sample usage) {}

  /** Returns 1 for a violation or an undecided check, else 3 for a captured violation, else 0. */
  @JsonIgnore
  public int getExitCode() {
    if (!violations.isEmpty() || !undecided.isEmpty()) {
      return 1;
    }
    return capturedViolations.isEmpty() ? 0 : 3;
  }

  public void writeReport(Path outputDirectory) throws IOException {
    Files.writeString(outputDirectory.resolve("report.json"), Json.formatIndented(this) + "\n");
  }

  public void printSummary(PrintWriter output) {
    printLoad(output);
    if (management != null) {
      if (management.fromFault() instanceof RequestWindow window) {
        output.printf(
            "from the first fault on: %d of %d requests failed (%.3f%%); correct hosts in purgatory: %s%n",
            window.requestsFailed(),
            window.requestsSent(),
            window.failedPercent(),
            management.correctPurgatoryHosts());
      }
      for (RecoveryAnalysis.Recovery recovery : management.recoveries()) {
        output.printf(
            "recovery: %s at %.0f ms convicted %d replicas, %s, %s%n",
            recovery.action(),
            recovery.faultAtMs(),
            recovery.replicaCount(),
            recovery.recoveryMs() == null
                ? "not all replaced"
                : "replaced in %d ms%s"
                    .formatted(
                        recovery.recoveryMs(),
                        recovery.wallRecoveryMs() == null
                            ? ""
                            : " (" + recovery.wallRecoveryMs() + " ms by the wall clock)"),
            recovery.copiesRestoredMs() == null
                ? "not all copies restored"
                : "copies restored in " + recovery.copiesRestoredMs() + " ms");
      }
      output.printf(
          "excluded domains: %s; purgatory hosts: %s; captured objects: %s%n",
          management.excludedDomains(), management.purgatoryHosts(), management.capturedObjects());
    }
    if (managers != null) {
      output.printf(
          "managers: %.0f us of CPU a request, at most %.0f MiB resident, %d signature verifications%n",
          managers.cpuUsPerRequest(), managers.maxRssMib(), managers.signatureVerifications());
    }
    printFindings(output, "VIOLATION", violations);
    printFindings(output, "VIOLATION IN A CAPTURED OBJECT", capturedViolations);
    printFindings(output, "UNDECIDED", undecided);
    output.printf(
        "violations: %d, in captured objects: %d, undecided checks: %d%n",
        violations.size(), capturedViolations.size(), undecided.size());
    output.flush();
  }

  public void printLoad(PrintWriter output) {
    output.printf(
        "requests: %d sent, %d certified, %d failed, %.0f a second%n",
        load.requestsSent(),
        load.requestsCertified(),
        load.requestsFailed(),
        load.throughputPerSecond());
    Latency latency = load.latencyMs();
    if (latency != null) {
      output.printf(
          "latency: p50 %.1f ms, p99 %.1f ms, p999 %.1f ms, max %.1f ms; longest object outage %.0f ms%n",
          latency.p50(), latency.p99(), latency.p999(), latency.max(), load.maxObjectOutageMs());
    }
    if (run != null && run.readBack().selected() > 0) {
      output.printf(
          "read back: %d of %d written prescriptions%n",
          run.readBack().certified(), run.readBack().written());
    }
  }

  private static void printFindings(PrintWriter output, String label, List<Violation> findings) {
    // Details quote ids from the trace, which must not reach a terminal as control characters.
    findings.stream()
        .limit(MAX_PRINTED_FINDINGS)
        .forEach(
            finding -> output.println(label + " " + finding.toString().replaceAll("\\p{Cc}", "?")));
  }
}
