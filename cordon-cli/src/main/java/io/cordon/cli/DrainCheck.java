package io.cordon.cli;

import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.Standing;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Decides whether hosts can stop without purgatory, a smaller group or a stalled log. */
record DrainCheck(
    Roster roster, Standing standing, List<View> views, Map<Integer, HostStatus> statuses) {
  /** Returns nothing if {@code host} is safe to stop, even if all other draining hosts stop too. */
  List<String> listBlockers(int host) {
    String name = roster.getHost(host).getName();
    if (!isDraining(host)) {
      return List.of(
          "the log does not list "
              + name
              + " as draining yet"
              + (standing.getDrainingHostsCount() == 0
                  ? ""
                  : "; operator keys drain one domain at a time, host keys any number"));
    }
    List<String> blockers = new ArrayList<>();
    if (countMembers(host) > 0) {
      blockers.add(
          "%d replicas on %s wait for a substitute on a spare host"
              .formatted(countMembers(host), name));
    }
    if (!roster.isStandby(host)) {
      return blockers;
    }
    int domain = roster.getDomainOf(host);
    if (hasRemainingMajority(domain)) {
      if (!hasRemainingValidator(domain)) {
        blockers.add("no other standby has taken over the validator role yet");
      }
      return blockers;
    }
    List<String> otherNames =
        roster.getActiveHosts(domain).stream()
            .filter(other -> other != host && (!isDraining(other) || countMembers(other) > 0))
            .map(other -> roster.getHost(other).getName())
            .toList();
    if (!otherNames.isEmpty()) {
      blockers.add(
          "domain %s would have no majority of ready standbys; wait for them, or drain these hosts too: %s"
              .formatted(roster.getDomain(domain).getName(), String.join(" ", otherNames)));
    }
    long remainingCount =
        roster.getActiveDomains().stream()
            .filter(other -> hasRemainingMajority(other) && hasRemainingValidator(other))
            .count();
    if (remainingCount < roster.getQuorum()) {
      blockers.add(
          "%d domains would keep running, and the log needs %d"
              .formatted(remainingCount, roster.getQuorum()));
    }
    return blockers;
  }

  private boolean hasRemainingMajority(int domain) {
    List<Integer> standbys = roster.getStandbys(domain);
    return standbys.stream().filter(this::isRemainingStandby).count()
        >= Quorums.getMajority(standbys.size());
  }

  private boolean hasRemainingValidator(int domain) {
    return roster.getStandbys(domain).stream()
        .anyMatch(host -> isRemainingStandby(host) && getStatus(host).getValidator());
  }

  private boolean isRemainingStandby(int host) {
    return !isDraining(host)
        && getStatus(host).getRecovered()
        && getStatus(host).getNotReadyReason().isEmpty();
  }

  private boolean isDraining(int host) {
    return standing.getDrainingHostsList().contains(host);
  }

  private HostStatus getStatus(int host) {
    return statuses.getOrDefault(host, HostStatus.getDefaultInstance());
  }

  private long countMembers(int host) {
    return views.stream()
        .filter(view -> Views.findByHost(view.getMembersList(), host) != null)
        .count();
  }
}
