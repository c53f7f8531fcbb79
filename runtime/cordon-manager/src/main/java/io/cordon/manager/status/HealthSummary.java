package io.cordon.manager.status;

import io.cordon.node.ClusterOverview;
import io.cordon.protocol.Abuses;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.PendingExclusion;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.replica.RequestSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The banner and the notices at the top of every page. */
final class HealthSummary {
  /** Clients repeat a refused attempt elsewhere, so a smaller share fails few requests. */
  private static final int DEGRADED_FAILURE_PERCENT = 5;

  private static final int SEVERE_FAILURE_PERCENT = 50;
  private static final long SLOW_LATENCY_MS = 2_000;

  /** In descending order. One host's failed attempts do not show whether their retries succeed. */
  private enum Severity {
    NOT_SERVING("failed", "Not serving. "),
    CLUSTER_FAILING("failed", "Attempts fail throughout the cluster. "),
    ATTEMPTS_FAILING("failed", "Attempts fail here, and clients may retry elsewhere. "),
    STARTING("degraded", "Starting. "),
    DEGRADED("degraded", "Serving. "),
    HEALTHY("healthy", "Serving. ");

    final String styleClass;
    final String verdict;

    Severity(String styleClass, String verdict) {
      this.styleClass = styleClass;
      this.verdict = verdict;
    }
  }

  private record Finding(Severity severity, String text) {}

  private final PageModel model;
  private final ClusterOverview overview;
  private final List<Finding> findings = new ArrayList<>();

  HealthSummary(PageModel model) {
    this.model = model;
    overview = model.overview;
    checkLog();
    checkObjects();
    checkRequests();
    checkReportedAttempts();
    checkOtherHosts();
    checkHost();
    findings.sort(Comparator.comparing(Finding::severity));
  }

  /** The most severe finding is the banner. */
  void writeSummary(HtmlWriter html) {
    Finding banner =
        findings.isEmpty()
            ? new Finding(Severity.HEALTHY, "Every object has all its members and copies.")
            : findings.getFirst();
    html.addText(
        "p",
        banner.severity().verdict + banner.text(),
        "id",
        "health",
        "class",
        banner.severity().styleClass,
        "role",
        "status");
    html.addElement(
        "div",
        () ->
            findings.stream()
                .skip(1)
                .forEach(
                    finding -> html.addElement("p", () -> html.addText("strong", finding.text()))),
        "id",
        "notices");
  }

  private void checkLog() {
    List<Integer> missingDomains = model.listMissingDomains();
    String missing =
        missingDomains.isEmpty()
            ? ""
            : " Missing domains: " + model.formatDomains(missingDomains) + ".";
    int toleratedCount = model.countToleratedDomains();
    if (!overview.historyConfirmed() && overview.commitAgeMs() <= overview.maxCommitAgeMs()) {
      addFinding(
          Severity.NOT_SERVING,
          "This host has seen no new commit since it or its validator started." + missing);
    } else if (overview.isStalled()) {
      addFinding(
          Severity.NOT_SERVING,
          "No commit has reached this host for %d s: the log is stalled, or this host is cut off.%s Below is its last known state."
              .formatted(overview.commitAgeMs() / 1_000, missing));
    } else if (toleratedCount < 0) {
      addFinding(Severity.NOT_SERVING, "Too few domains take part in the log." + missing);
    } else if (toleratedCount == 0) {
      addFinding(Severity.DEGRADED, "The failure of one more domain would stop the log." + missing);
    } else if (!missingDomains.isEmpty()) {
      addFinding(
          Severity.DEGRADED,
          "Further domain failures that the log tolerates: " + toleratedCount + "." + missing);
    }
    if (overview.globalState().getTimeUnconfirmed()) {
      addFinding(
          Severity.NOT_SERVING, "Objects refuse requests: " + Limits.UNCONFIRMED_TIME_REASON);
    }
    if (overview.globalState().getExclusionAlarm()) {
      addFinding(
          Severity.DEGRADED,
          "Alarm: automatic exclusions are at their limit, and further domains are proven faulty: "
              + model.formatDomains(
                  overview.globalState().getPendingExclusionsList().stream()
                      .map(PendingExclusion::getDomain)
                      .toList())
              + ".");
    }
  }

  private void checkObjects() {
    long failedCount = model.countObjects("failed");
    if (failedCount > 0) {
      addFinding(
          Severity.NOT_SERVING, "Objects without a quorum, which refuse requests: " + failedCount);
    }
    long frozenCount =
        model.countObjects(
            group -> FrozenShards.isFrozen(overview.globalState(), group.getView().getShard()));
    if (frozenCount > 0) {
      addFinding(Severity.NOT_SERVING, "Frozen objects, which refuse requests: " + frozenCount);
    }
    long waitingCount = model.countObjects(Group::getLacksHolders);
    if (waitingCount > 0) {
      addFinding(
          Severity.NOT_SERVING,
          "Objects that refuse requests until f + 1 domains have a copy: " + waitingCount);
    }
    // The only host of a domain is its validator, whose absence shows without a report.
    if (overview.inGracePeriod()
        && model.roster.getActiveDomains().stream()
            .anyMatch(domain -> model.roster.getActiveHosts(domain).size() > 1)) {
      addFinding(
          Severity.STARTING,
          "Hosts that have not started count as reachable until the grace period ends. cordon status asks each host.");
    }
    long degradedCount = model.countObjects("degraded");
    if (degradedCount > 0) {
      addFinding(
          Severity.DEGRADED, "Objects that lack a member or a complete copy: " + degradedCount);
    }
  }

  /** These are the states in which {@code cordon wait} keeps waiting. */
  private void checkOtherHosts() {
    GlobalState state = overview.globalState();
    addHostFinding("Unreachable hosts: ", state.getDownHostsList());
    addHostFinding(
        "Hosts in purgatory: ",
        state.getPurgatoryList().stream().map(PurgatoryEntry::getHost).toList());
    addHostFinding("Draining hosts: ", state.getDrainingHostsList());
    addHostFinding(
        "Quarantined hosts: ",
        Quarantines.findHosts(model.roster, state.getQuarantinesList()).stream().boxed().toList());
    if (state.getSuspectedDomainsCount() > 0) {
      addFinding(
          Severity.DEGRADED,
          "Suspected domains: "
              + String.join(", ", Abuses.describeSuspicions(model.roster, state))
              + ".");
    }
  }

  private void addHostFinding(String prefix, List<Integer> hosts) {
    List<Integer> activeHosts = hosts.stream().filter(model.roster::isActiveHost).toList();
    if (!activeHosts.isEmpty()) {
      addFinding(Severity.DEGRADED, prefix + model.formatHostIndexes(activeHosts) + ".");
    }
  }

  private void checkRequests() {
    RequestSummary requests = overview.requests();
    long percent = 100 * requests.failedCount() / Math.max(1, requests.requestCount());
    if (percent >= DEGRADED_FAILURE_PERCENT) {
      addFinding(
          percent >= SEVERE_FAILURE_PERCENT ? Severity.ATTEMPTS_FAILING : Severity.DEGRADED,
          "%d%% of the %d requests to this host in the last %d s failed."
              .formatted(percent, requests.requestCount(), requests.durationMs() / 1_000));
    }
    if (requests.latency().getCount() > 0
        && requests.latency().findQuantileBoundMs(0.99) > SLOW_LATENCY_MS) {
      addFinding(
          Severity.DEGRADED,
          "The p99 latency of the requests to this host is above " + SLOW_LATENCY_MS + " ms.");
    }
  }

  /**
   * Every page shows the same findings. A host can accuse only itself, and a red banner needs the
   * reports of more than f domains.
   */
  private void checkReportedAttempts() {
    Map<String, ClusterActivity.Attempts> attemptsByHost = new HashMap<>();
    for (ClusterActivity.HostLoad host : model.getActivity().hosts()) {
      if (host.reported() instanceof ClusterActivity.Attempts attempts
          && attempts.attemptsPerSecond() > 0) {
        attemptsByHost.put(host.name(), attempts);
      }
    }
    List<Integer> failingHosts = new ArrayList<>();
    List<Integer> slowHosts = new ArrayList<>();
    Set<Integer> severeDomains = new TreeSet<>();
    for (int host = 0; host < model.roster.getHostCount(); host++) {
      if (attemptsByHost.get(model.roster.getHost(host).getName())
          instanceof ClusterActivity.Attempts attempts) {
        double percent = 100 * attempts.failedPerSecond() / attempts.attemptsPerSecond();
        if (percent >= SEVERE_FAILURE_PERCENT) {
          severeDomains.add(model.roster.getDomainOf(host));
        }
        if (percent >= DEGRADED_FAILURE_PERCENT) {
          failingHosts.add(host);
        } else if (attempts.meanLatencyMs() > SLOW_LATENCY_MS) {
          slowHosts.add(host);
        }
      }
    }
    if (severeDomains.size() > model.roster.getMaxFaulty()) {
      addFinding(
          Severity.CLUSTER_FAILING,
          "Domains with a host at which half of them fail: "
              + model.formatDomains(List.copyOf(severeDomains))
              + ".");
    }
    addHostFinding("Hosts that report 5% or more failed attempts: ", failingHosts);
    addHostFinding(
        "Hosts that report a mean latency above " + SLOW_LATENCY_MS + " ms: ", slowHosts);
  }

  private void checkHost() {
    HostStatus status = overview.status();
    if (!status.getNotReadyReason().isEmpty()) {
      addFinding(Severity.DEGRADED, "This host is not ready: " + status.getNotReadyReason());
    }
    if (Math.abs(status.getClockOffsetMs()) > Limits.CLOCK_WARNING_OFFSET_MS) {
      addFinding(
          Severity.DEGRADED,
          "This host's clock differs from log time by %d s."
              .formatted(status.getClockOffsetMs() / 1_000));
    }
  }

  private void addFinding(Severity severity, String text) {
    findings.add(new Finding(severity, text));
  }
}
