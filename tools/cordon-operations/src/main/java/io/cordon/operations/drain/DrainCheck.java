package io.cordon.operations.drain;

import io.cordon.protocol.Quorums;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides whether hosts can stop without purgatory, a smaller group or a stalled log. */
record DrainCheck(
    Roster roster, GlobalState globalState, List<View> views, Map<Integer, HostStatus> statuses) {
  /** Returns nothing if {@code host} is safe to stop, even if all other draining hosts stop too. */
  List<String> listBlockers(int host) {
    String name = roster.getHost(host).getName();
    if (!isDraining(host)) {
      return List.of(
          "the log does not list "
              + name
              + " as draining yet"
              + (globalState.getDrainingHostsCount() == 0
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
            .filter(other -> !isDownWithoutMembers(other))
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
      blockers.add(describeMissingQuorum(remainingCount));
    }
    return blockers;
  }

  /**
   * Returns the blockers of {@code hosts} that would remain if every other host were ready, so that
   * waiting cannot remove them.
   */
  List<String> listPermanentBlockers(List<Integer> hosts) {
    List<String> blockers = new ArrayList<>();
    long remainingCount =
        roster.getActiveDomains().stream()
            .filter(domain -> hasMajority(domain, standby -> !hosts.contains(standby)))
            .count();
    for (int host : hosts) {
      long memberCount = countObjects(view -> lacksSpareHost(view, host, hosts));
      if (memberCount > 0) {
        blockers.add(
            "%d replicas on %s have no spare host; add a host to its domain, or a domain"
                .formatted(memberCount, roster.getHost(host).getName()));
      }
      int domain = roster.getDomainOf(host);
      List<Integer> otherHosts =
          roster.getActiveHosts(domain).stream()
              .filter(other -> !hosts.contains(other) && !isDraining(other))
              .filter(other -> !isDownWithoutMembers(other))
              .toList();
      if (!otherHosts.isEmpty() && !hasMajority(domain, standby -> !hosts.contains(standby))) {
        blockers.add(
            "domain %s needs a majority of its standbys (%s); name others with set_standbys, or drain these hosts too: %s"
                .formatted(
                    roster.getDomain(domain).getName(),
                    formatNames(roster.getStandbys(domain)),
                    formatNames(otherHosts)));
      }
    }
    if (remainingCount < roster.getQuorum()) {
      blockers.add(describeMissingQuorum(remainingCount));
    }
    return blockers.stream().distinct().toList();
  }

  private boolean lacksSpareHost(View view, int host, List<Integer> stoppingHosts) {
    if (Views.findByHost(view.getMembersList(), host) == null) {
      return false;
    }
    List<Integer> occupiedDomains =
        view.getMembersList().stream()
            .filter(member -> !stoppingHosts.contains(member.getHost()))
            .map(member -> roster.getDomainOf(member.getHost()))
            .toList();
    return roster.getActiveDomains().stream()
        .filter(domain -> !occupiedDomains.contains(domain))
        .allMatch(domain -> stoppingHosts.containsAll(roster.getActiveHosts(domain)));
  }

  private String describeMissingQuorum(long remainingCount) {
    return "%d domains would keep running, and the log needs %d"
        .formatted(remainingCount, roster.getQuorum());
  }

  private String formatNames(List<Integer> hosts) {
    return hosts.stream()
        .map(host -> roster.getHost(host).getName())
        .collect(Collectors.joining(" "));
  }

  private boolean hasRemainingMajority(int domain) {
    return hasMajority(domain, this::isRemainingStandby);
  }

  private boolean hasMajority(int domain, Predicate<Integer> remains) {
    List<Integer> standbys = roster.getStandbys(domain);
    return standbys.stream().filter(remains).count() >= Quorums.getMajority(standbys.size());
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

  /** Such a host cannot be drained, and loses nothing when its domain's standbys stop. */
  private boolean isDownWithoutMembers(int host) {
    return (globalState.getDownHostsList().contains(host)
            || globalState.getPurgatoryList().stream().anyMatch(entry -> entry.getHost() == host))
        && !statuses.containsKey(host)
        && countMembers(host) == 0;
  }

  private boolean isDraining(int host) {
    return globalState.getDrainingHostsList().contains(host);
  }

  private HostStatus getStatus(int host) {
    return statuses.getOrDefault(host, HostStatus.getDefaultInstance());
  }

  private long countMembers(int host) {
    return countObjects(view -> Views.findByHost(view.getMembersList(), host) != null);
  }

  private long countObjects(Predicate<View> predicate) {
    return views.stream()
        .filter(predicate)
        .mapToLong(view -> Views.getObjects(view).getObjectCount())
        .sum();
  }
}
