package io.cordon.operations.plan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.cluster.state.Placement;
import io.cordon.gateway.Json;
import io.cordon.operations.TextTable;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Builds the JSON and the text of {@code cordon plan}. */
public final class PlanReport {
  private final Roster roster;
  private final List<View> views;

  /** By shard, the members and learners. */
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
            .put("object_count", sumOverObjects(_ -> 1))
            .put("shard_count", views.size())
            .put("max_faulty_domains", roster.getMaxFaulty())
            .put("domain_quorum", roster.getQuorum())
            .put("replica_count", sumOverObjects(View::getMembersCount))
            .put(
                "capacity",
                roster.getMembership().getHostsList().stream().mapToLong(Host::getCapacity).sum())
            .put("min_spare_domains", roster.getDomainCount() - sizes.getMax())
            .put("min_domains_to_capture", Quorums.getGroupQuorum(sizes.getMin()));
    addCopies(report);
    addDomains(report.putArray("domains"));
    addGroups(report.putArray("groups"));
    new SiteReport(roster, views, holders).addSites(report);
    Exposure capture = createExposure(View::getMembersList, Views::getQuorum);
    Exposure block =
        createExposure(
            View::getMembersList, view -> view.getReplicaCount() - Views.getQuorum(view) + 1);
    Exposure destruction = createExposure(this::getHolders, view -> getHolders(view).size());
    ArrayNode exposures = report.putArray("exposure");
    for (int size : coalitionSizes) {
      ObjectNode entry =
          exposures
              .addObject()
              .put("compromised_domains", size)
              .put("within_fault_bound", size <= roster.getMaxFaulty());
      entry.set("captured", describeExposure(capture, size, exhaustive));
      entry.set("blocked", describeExposure(block, size, exhaustive));
      entry.set("destroyed", describeExposure(destruction, size, exhaustive));
    }
    return report;
  }

  /** Adds one element for each object, in their order. */
  private void addGroups(ArrayNode groups) {
    ShardMap shards = ShardMap.ofViews(views);
    long objectCount = sumOverObjects(_ -> 1);
    for (int object = 0; object < objectCount; object++) {
      View view = views.get(shards.getShardOf(object));
      ObjectNode group =
          groups
              .addObject()
              .put("object", object)
              .put("shard", view.getShard())
              .put("quorum", Views.getQuorum(view));
      List<String> hostNames =
          getHolders(view).stream()
              .map(holder -> roster.getHost(holder.getHost()).getName())
              .toList();
      group.set("hosts", Json.convertToTree(hostNames.subList(0, view.getMembersCount())));
      group.set(
          "learner_hosts",
          Json.convertToTree(hostNames.subList(view.getMembersCount(), hostNames.size())));
    }
  }

  private void addCopies(ObjectNode report) {
    long copyCount = sumOverObjects(view -> getHolders(view).size());
    report
        .put("copy_count", copyCount)
        .put("min_domains_to_destroy", holders.stream().mapToInt(List::size).min().orElseThrow())
        .put(
            "readable_object_percent",
            Math.round(100.0 * copyCount / sumOverObjects(_ -> roster.getDomainCount())));
  }

  private List<Member> getHolders(View view) {
    return holders.get(view.getShard());
  }

  private long sumOverObjects(ToLongFunction<View> getValue) {
    return views.stream()
        .mapToLong(view -> Views.getObjects(view).getObjectCount() * getValue.applyAsLong(view))
        .sum();
  }

  /** Returns by host the number of objects for which {@code getCopies} lists it. */
  private int[] countLoads(Function<View, List<Member>> getCopies) {
    int[] loads = new int[roster.getHostCount()];
    for (View view : views) {
      int objectCount = Views.getObjects(view).getObjectCount();
      getCopies.apply(view).forEach(copy -> loads[copy.getHost()] += objectCount);
    }
    return loads;
  }

  private Exposure createExposure(
      Function<View, List<Member>> getCopies, Function<View, Integer> getThreshold) {
    return new Exposure(
        roster.getDomainCount(),
        views.stream()
            .map(
                view ->
                    new Exposure.Target(
                        getCopies.apply(view).stream().map(Member::getDomain).toList(),
                        getThreshold.apply(view),
                        Views.getObjects(view).getObjectCount()))
            .toList());
  }

  private ObjectNode describeExposure(Exposure exposure, int size, boolean exhaustive) {
    Exposure.Analysis analysis = exposure.analyzeCoalitions(size, exhaustive);
    ObjectNode entry =
        Json.createObject()
            .put("expected_objects", analysis.expectedCount())
            .put("expected_shards", exposure.computeExpectedShardCount(size))
            .put("probability_of_any", analysis.anyProbability())
            .put("targeted_objects", analysis.worstCount())
            .put("targeted_shards", exposure.countAffectedShards(analysis.worstCoalition()))
            .put("exact", analysis.exact());
    ArrayNode names = entry.putArray("targeted_domains");
    analysis.worstCoalition().forEach(domain -> names.add(roster.getDomain(domain).getName()));
    return entry;
  }

  private void addDomains(ArrayNode domains) {
    int[] loads = countLoads(this::getHolders);
    int[] memberCounts = countLoads(View::getMembersList);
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
          .put("replica_count", hosts.stream().mapToLong(host -> memberCounts[host]).sum())
          .put("copy_count", load)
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
        "%s domains, %s hosts, %s objects in %s shards, %s replicas, capacity for %s."
            .formatted(
                report.path("domain_count"),
                report.path("host_count"),
                report.path("object_count"),
                report.path("shard_count"),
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
            "COPIES",
            "MAX/HOST",
            "SPARE",
            "TOLERATES A HOST LOSS");
    report.path("domains").forEach(domain -> domains.addRow(domain.valueStream().toArray()));
    lines.addAll(domains.formatLines());
    lines.addAll(SiteReport.formatSites(report.path("sites")));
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
            "MEAN and P(ANY) are over random coalitions; TARGETED is the worst coalition, in objects.",
            "The objects of a shard are affected together."));
    if (report.findValuesAsText("exact").contains("false")) {
      lines.add("~ is sampled and >= is a lower bound; --exhaustive makes both exact.");
    }
    lines.add("--json lists every object's hosts and the worst coalitions.");
  }
}
