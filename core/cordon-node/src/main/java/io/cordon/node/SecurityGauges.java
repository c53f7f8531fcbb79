package io.cordon.node;

import io.cordon.protocol.Abuses;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Names suspected and sanctioned domains in the label {@code subject}, which no scrape sets. */
final class SecurityGauges {
  private SecurityGauges() {}

  static void registerGauges(Metrics metrics, LocalClusterState state) {
    metrics.registerGauge(
        "quarantined_hosts",
        "Hosts that a quarantine covers.",
        () ->
            Quarantines.findHosts(state.getRoster(), state.getGlobalState().getQuarantinesList())
                .cardinality());
    metrics.registerLabelSets(
        "suspected_domain",
        "1 for each domain and abuse that the log lists.",
        () -> listSuspicions(state));
    metrics.registerLabelSets(
        "sanctioned_domain",
        "1 for each domain that is excluded, or has a host in quarantine or purgatory.",
        () -> listSanctions(state));
  }

  private static List<Map<String, String>> listSuspicions(LocalClusterState state) {
    Roster roster = state.getRoster();
    return state.getGlobalState().getSuspectedDomainsList().stream()
        .filter(suspicion -> roster.isActiveDomain(suspicion.getDomain()))
        .map(
            suspicion ->
                Map.of(
                    "subject",
                    roster.getDomain(suspicion.getDomain()).getName(),
                    "cause",
                    Abuses.formatAbuse(suspicion.getAbuse())))
        .toList();
  }

  private static List<Map<String, String>> listSanctions(LocalClusterState state) {
    Roster roster = state.getRoster();
    List<Map<String, String>> labelSets = new ArrayList<>();
    roster.getMembership().getDomainsList().stream()
        .filter(domain -> domain.hasExclusion() && !domain.getRemoved())
        .forEach(
            domain -> labelSets.add(Map.of("subject", domain.getName(), "sanction", "exclusion")));
    BiConsumer<String, IntStream> addHosts =
        (sanction, hosts) ->
            hosts
                .filter(roster::isActiveHost)
                .map(roster::getDomainOf)
                .distinct()
                .forEach(
                    domain ->
                        labelSets.add(
                            Map.of(
                                "subject",
                                roster.getDomain(domain).getName(),
                                "sanction",
                                sanction)));
    GlobalState globalState = state.getGlobalState();
    addHosts.accept(
        "quarantine", Quarantines.findHosts(roster, globalState.getQuarantinesList()).stream());
    addHosts.accept(
        "purgatory", globalState.getPurgatoryList().stream().mapToInt(PurgatoryEntry::getHost));
    return labelSets;
  }
}
