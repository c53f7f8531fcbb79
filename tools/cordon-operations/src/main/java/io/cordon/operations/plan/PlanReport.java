package io.cordon.operations.plan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.cluster.state.Placement;
import io.cordon.gateway.Json;
import io.cordon.operations.TextTable;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Function;

/** Builds the JSON and the text of {@code cordon plan}. */
public final class PlanReport {
  private final Roster roster;
  private final List<View> views;

  /** By object, the members and learners. */
  private final List<List<Member>> holders;

  public PlanReport(Roster roster, Placement placement) {
    this.roster = roster;
    views = placement.getInitialViews();
    holders = views.stream().map(view -> placement.listInitialHolders(view.getShard())).toList();
  }

  public ObjectNode buildReport(List<Integer> coalitionSizes, boolean exhaustive) {
    IntSummaryStatistics sizes = views.stream().mapToInt(View::getReplicaCount).summaryStatistics();
    ObjectNode report =
        Json.createObject()
            .put("domain_count", roster.getDomainCount())
            .put("host_count", roster.getHostCount())
            .put("object_count", views.size())
            .put("max_faulty_domains", roster.getMaxFaulty())
            .put("domain_quorum", roster.getQuorum())
            .put("replica_count", sizes.getSum())
            .put(
                "capacity",
                roster.getMembership().getHostsList().stream().mapToLong(Host::getCapacity).sum())
            .put("min_spare_domains", roster.getDomainCount() - sizes.getMax())
            .put("min_domains_to_capture", Quorums.getGroupQuorum(sizes.getMin()));
    addCopies(report);
    addDomains(report.putArray("domains"));
    ArrayNode groups = report.putArray("groups");
    for (View view : views) {
      ObjectNode group =
          groups.addObject().put("object", view.getShard()).put("quorum", Views.getQuorum(view));
      List<String> hostNames =
          holders.get(view.getShard()).stream()
              .map(holder -> roster.getHost(holder.getHost()).getName())
              .toList();
      group.set("hosts", Json.convertToTree(hostNames.subList(0, view.getMembersCount())));
      group.set(
          "learner_hosts",
          Json.convertToTree(hostNames.subList(view.getMembersCount(), hostNames.size())));
    }
    Exposure capture = createExposure(Views::getQuorum);
    Exposure block = createExposure(view -> view.getReplicaCount() - Views.getQuorum(view) + 1);
    Exposure destruction =
        new Exposure(
            roster.getDomainCount(),
            holders.stream()
                .map(
                    copies ->
                        new Exposure.Target(
                            copies.stream().map(Member::getDomain).toList(), copies.size()))
                .toList());
    ArrayNode exposures = report.putArray("exposure");
    for (int size : coalitionSizes) {
      ObjectNode entry =
          exposures
              .addObject()
              .put("compromised_domains", size)
              .put("within_fault_bound", size <= roster.getMaxFaulty());
      entry.set("captured", describeExposure(capture.analyzeCoalitions(size, exhaustive)));
      entry.set("blocked", describeExposure(block.analyzeCoalitions(size, exhaustive)));
      entry.set("destroyed", describeExposure(destruction.analyzeCoalitions(size, exhaustive)));
    }
    return report;
  }

  private void addCopies(ObjectNode report) {
    IntSummaryStatistics counts = holders.stream().mapToInt(List::size).summaryStatistics();
    report
        .put("copy_count", counts.getSum())
        .put("min_domains_to_destroy", counts.getMin())
        .put(
            "readable_object_percent",
            Math.round(100 * counts.getAverage() / roster.getDomainCount()));
  }

  private Exposure createExposure(Function<View, Integer> getThreshold) {
    return new Exposure(
        roster.getDomainCount(),
        views.stream()
            .map(
                view ->
                    new Exposure.Target(
                        view.getMembersList().stream().map(Member::getDomain).toList(),
                        getThreshold.apply(view)))
            .toList());
  }

  private ObjectNode describeExposure(Exposure.Analysis analysis) {
    ObjectNode entry =
        Json.createObject()
            .put("expected_objects", analysis.expectedCount())
            .put("probability_of_any", analysis.anyProbability())
            .put("targeted_objects", analysis.worstCount())
            .put("exact", analysis.exact());
    ArrayNode names = entry.putArray("targeted_domains");
    analysis.worstCoalition().forEach(domain -> names.add(roster.getDomain(domain).getName()));
    return entry;
  }

  private void addDomains(ArrayNode domains) {
    int[] loads = new int[roster.getHostCount()];
    holders.forEach(copies -> copies.forEach(holder -> loads[holder.getHost()]++));
    for (int domain : roster.getActiveDomains()) {
      List<Integer> hosts = roster.getActiveHosts(domain);
      long load = hosts.stream().mapToLong(host -> loads[host]).sum();
      IntSummaryStatistics capacity =
          hosts.stream().mapToInt(host -> roster.getHost(host).getCapacity()).summaryStatistics();
      domains
          .addObject()
          .put("name", roster.getDomain(domain).getName())
          .put("host_count", hosts.size())
          .put("standby_count", roster.getStandbys(domain).size())
          .put("replica_count", load)
          .put(
              "max_host_replica_count",
              hosts.stream().mapToInt(host -> loads[host]).max().orElse(0))
          .put("spare_capacity", capacity.getSum() - load)
          .put("tolerates_host_loss", capacity.getSum() - capacity.getMax() >= load);
    }
  }

  public static List<String> formatReport(ObjectNode report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s domains, %s hosts, %s objects, %s replicas, capacity for %s."
            .formatted(
                report.path("domain_count"),
                report.path("host_count"),
                report.path("object_count"),
                report.path("replica_count"),
                report.path("capacity")));
    lines.add(
        "The log needs %s domains and tolerates %s. Every object has at least %s spare domains."
            .formatted(
                report.path("domain_quorum"),
                report.path("max_faulty_domains"),
                report.path("min_spare_domains")));
    lines.add(
        "With learners there are %s copies, at least %s of each object. A domain can read %s%% of the objects on average."
            .formatted(
                report.path("copy_count"),
                report.path("min_domains_to_destroy"),
                report.path("readable_object_percent")));
    TextTable domains =
        new TextTable(
            "DOMAIN",
            "HOSTS",
            "STANDBYS",
            "REPLICAS",
            "MAX/HOST",
            "SPARE",
            "TOLERATES A HOST LOSS");
    report.path("domains").forEach(domain -> domains.addRow(domain.valueStream().toArray()));
    lines.addAll(domains.formatLines());
    addExposureLines(report, lines);
    report.path("warnings").forEach(warning -> lines.add("Warning: " + warning.asText()));
    return lines;
  }

  private static String formatTargeted(JsonNode exposure) {
    return (exposure.path("exact").asBoolean() ? "" : ">=") + exposure.path("targeted_objects");
  }

  private static void addExposureLines(ObjectNode report, List<String> lines) {
    lines.addAll(
        List.of(
            "",
            "Captured: a coalition holds an object's quorum, and can stop it until its members are replaced.",
            "Destroyed: it holds every copy of an object, and can delete it."));
    lines.add(
        "Blocked: it can withhold a quorum, which slows the object until its replicas are replaced.");
    lines.add(
        "An attacker who chooses its domains needs "
            + report.path("min_domains_to_capture")
            + " to capture an object.");
    TextTable exposure =
        new TextTable(
            "DOMAINS",
            "CAPTURED MEAN",
            "P(ANY)",
            "TARGETED",
            "BLOCKED MEAN",
            "P(ANY)",
            "TARGETED",
            "DESTROYED");
    for (JsonNode entry : report.path("exposure")) {
      List<String> cells =
          new ArrayList<>(
              List.of(
                  entry.path("compromised_domains")
                      + (entry.path("within_fault_bound").asBoolean()
                          ? ""
                          : " (over f: no promise holds)")));
      for (JsonNode part : List.of(entry.path("captured"), entry.path("blocked"))) {
        boolean exact = part.path("exact").asBoolean();
        cells.add("%.3g".formatted(part.path("expected_objects").asDouble()));
        cells.add(
            (exact ? "" : "~")
                + "%.3g%%".formatted(100 * part.path("probability_of_any").asDouble()));
        cells.add(formatTargeted(part));
      }
      cells.add(formatTargeted(entry.path("destroyed")));
      exposure.addRow(cells.toArray());
    }
    lines.addAll(exposure.formatLines());
    lines.addAll(
        List.of(
            "",
            "MEAN and P(ANY) are over random coalitions; TARGETED is the worst coalition, in objects."));
    if (report.findValuesAsText("exact").contains("false")) {
      lines.add("~ is sampled and >= is a lower bound; --exhaustive makes both exact.");
    }
    lines.add("--json lists every object's hosts and the worst coalitions.");
  }
}
