package io.cordon.operations.plan;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.operations.TextTable;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Says what the loss of each site leaves of the log and of the initial placement.
 *
 * @param holders by shard, the members and learners
 */
record SiteReport(Roster roster, List<View> views, List<List<Member>> holders) {
  void addSites(ObjectNode report) {
    Map<String, List<Integer>> domainsBySite =
        roster.getActiveDomains().stream()
            .collect(
                Collectors.groupingBy(
                    domain -> roster.getDomain(domain).getSite(),
                    TreeMap::new,
                    Collectors.toList()));
    List<Integer> unlabelledDomains = domainsBySite.remove("");
    ArrayNode sites = report.putArray("sites");
    domainsBySite.forEach(
        (name, domains) -> describeLoss(sites.addObject().put("name", name), domains));
    if (unlabelledDomains != null && !sites.isEmpty()) {
      report
          .withArrayProperty("warnings")
          .add(
              "these domains have no site, and count as surviving every loss: "
                  + unlabelledDomains.stream()
                      .map(domain -> roster.getDomain(domain).getName())
                      .collect(Collectors.joining(" ")));
    }
  }

  private void describeLoss(ObjectNode site, List<Integer> lostDomains) {
    boolean keepsLogQuorum =
        roster.getActiveDomains().size() - lostDomains.size() >= roster.getQuorum();
    int requiredCount = Endorsements.getRequiredDomainCount(roster);
    long withoutQuorumCount =
        countObjects(
            view -> countRemaining(view.getMembersList(), lostDomains) < Views.getQuorum(view));
    // A shard that starts with fewer than f + 2 copies has waived them.
    long underreplicatedCount =
        countObjects(
            view ->
                getHolders(view).size() >= requiredCount
                    && countRemaining(getHolders(view), lostDomains) < requiredCount);
    long withoutCopiesCount =
        countObjects(view -> countRemaining(getHolders(view), lostDomains) < Views.getQuorum(view));
    site.put("domain_count", lostDomains.size())
        .put("keeps_log_quorum", keepsLogQuorum)
        .put("objects_without_quorum", withoutQuorumCount)
        .put("underreplicated_objects", underreplicatedCount)
        .put("objects_below_quorum_copies", withoutCopiesCount)
        .put("survives", keepsLogQuorum && withoutCopiesCount == 0)
        .put("uninterrupted", keepsLogQuorum && withoutQuorumCount + underreplicatedCount == 0);
  }

  private List<Member> getHolders(View view) {
    return holders.get(view.getShard());
  }

  private long countObjects(Predicate<View> predicate) {
    return views.stream()
        .filter(predicate)
        .mapToLong(view -> Views.getObjects(view).getObjectCount())
        .sum();
  }

  private static long countRemaining(List<Member> copies, List<Integer> lostDomains) {
    return copies.stream().filter(copy -> !lostDomains.contains(copy.getDomain())).count();
  }

  static List<String> formatSites(JsonNode sites) {
    TextTable table =
        new TextTable(
            "LOST SITE", "DOMAINS", "LOG", "< q MEMBERS", "< f+2 COPIES", "< q COPIES", "SURVIVES");
    for (JsonNode site : sites) {
      String verdict = site.path("survives").asBoolean() ? "yes, after a repair" : "NO";
      table.addRow(
          site.path("name"),
          site.path("domain_count"),
          site.path("keeps_log_quorum").asBoolean() ? "runs" : "stops",
          site.path("objects_without_quorum"),
          site.path("underreplicated_objects"),
          site.path("objects_below_quorum_copies"),
          site.path("uninterrupted").asBoolean() ? "yes" : verdict);
    }
    List<String> lines = new ArrayList<>(table.formatLines());
    if (!lines.isEmpty()) {
      lines.add("The counts are of objects. Learners replace lost members without a transfer.");
    }
    return lines;
  }
}
