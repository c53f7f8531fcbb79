package io.cordon.manager.status;

import io.cordon.node.ClusterOverview;
import io.cordon.protocol.Copies;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.PendingSplits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CompleteLearner;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link ClusterOverview} with the names, states and links that all pages derive from it. */
final class PageModel {
  private static final int MAX_LISTED_NAMES = 14;

  final ClusterOverview overview;
  final Roster roster;
  final SortedMap<Integer, Group> groupsByObject = new TreeMap<>();
  private final int[] replicaCounts;
  private final String[] hostStates;
  private @Nullable ClusterActivity activity;

  PageModel(ClusterOverview overview) {
    this.overview = overview;
    roster = overview.roster();
    replicaCounts = new int[roster.getHostCount()];
    for (Group group : overview.groups()) {
      ObjectSet objects = Views.getObjects(group.getView());
      objects.streamObjects().forEach(object -> groupsByObject.put(object, group));
      for (Member member : group.getView().getMembersList()) {
        replicaCounts[member.getHost()] += objects.getObjectCount();
      }
    }
    hostStates = new String[roster.getHostCount()];
    Arrays.fill(hostStates, "active");
    listMissingDomains()
        .forEach(
            domain -> roster.getActiveHosts(domain).forEach(host -> hostStates[host] = "down"));
    overview.globalState().getDownHostsList().forEach(host -> hostStates[host] = "down");
    overview.globalState().getDrainingHostsList().forEach(host -> hostStates[host] = "draining");
    overview.globalState().getPurgatoryList().forEach(e -> hostStates[e.getHost()] = "purgatory");
  }

  static String formatTime(long timeMs) {
    return DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss", Locale.ROOT)
        .format(Instant.ofEpochMilli(timeMs).atOffset(ZoneOffset.UTC));
  }

  static String formatNames(List<String> names) {
    return names.size() <= MAX_LISTED_NAMES
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, MAX_LISTED_NAMES))
            + " and %d more".formatted(names.size() - MAX_LISTED_NAMES);
  }

  /** A view keeps unreachable members until they are convicted, which a grace period delays. */
  boolean hasReachableQuorum(View view) {
    return view.getMembersList().stream()
            .filter(
                member -> !overview.missingDomains().contains(roster.getDomainOf(member.getHost())))
            .filter(member -> !overview.globalState().getDownHostsList().contains(member.getHost()))
            .count()
        >= Views.getQuorum(view);
  }

  boolean isLogRunning() {
    return !overview.isStalled() && countToleratedDomains() >= 0;
  }

  /** Returns how many further domains may fail before the log stops, or less than 0. */
  int countToleratedDomains() {
    return roster.getActiveDomains().size() - listMissingDomains().size() - roster.getQuorum();
  }

  boolean lacksCopies(Group group) {
    return Views.countCompleteCopies(group)
        < Copies.getCopyCount(
            overview.activity().parameters(), roster, group.getView().getReplicaCount());
  }

  String classifyGroup(Group group) {
    View view = group.getView();
    if (isForming(view)) {
      return "healthy";
    }
    if (!hasReachableQuorum(view)) {
      return "failed";
    }
    return view.getMembersCount() < view.getReplicaCount() || lacksCopies(group)
        ? "degraded"
        : "healthy";
  }

  boolean isForming(View view) {
    return PendingSplits.isForming(overview.globalState(), view, overview.status().getLogTimeMs());
  }

  String describeMembers(View view) {
    return "%d of %d members%s"
        .formatted(
            view.getMembersCount(),
            view.getReplicaCount(),
            isForming(view) ? ", forming" : hasReachableQuorum(view) ? "" : ", no quorum");
  }

  /** Counts objects, as the host's capacity does. */
  int getReplicaCount(int host) {
    return replicaCounts[host];
  }

  /** Returns the state's name, which is also its style class. */
  String getHostState(int host) {
    return roster.getDomain(roster.getDomainOf(host)).hasExclusion()
        ? "excluded"
        : hostStates[host];
  }

  List<Integer> listMissingDomains() {
    return overview.missingDomains().stream().filter(roster::isActiveDomain).toList();
  }

  /** Purgatory runs in active time, which a stall stops, so the end can move later. */
  String formatPurgatoryEnd(PurgatoryEntry entry) {
    long remainingMs = entry.getEndActiveMs() - overview.activeTimeMs();
    if (remainingMs <= 0) {
      return "when the host answers";
    }
    long remainingSeconds = Math.ceilDiv(remainingMs, 1_000);
    return overview.isStalled()
        ? remainingSeconds + " s after the log resumes"
        : "%s (in %d s)"
            .formatted(
                formatTime(overview.status().getLogTimeMs() + remainingMs), remainingSeconds);
  }

  HtmlWriter.Link createHostLink(int host) {
    return new HtmlWriter.Link(roster.getHost(host).getName(), "/hosts/" + host);
  }

  /** Links to the page of the shard's first object. */
  static HtmlWriter.Link createObjectsLink(View view) {
    ObjectSet objects = Views.getObjects(view);
    return new HtmlWriter.Link(
        (objects.getObjectCount() == 1 ? "Object " : "Objects ") + objects,
        "/objects/" + objects.getFirstObject());
  }

  static HtmlWriter.Link createObjectLink(int object) {
    return new HtmlWriter.Link("Object " + object, "/objects/" + object);
  }

  String getDomainName(int host) {
    return roster.getDomain(roster.getDomainOf(host)).getName();
  }

  long countObjects(String state) {
    return countObjects(group -> classifyGroup(group).equals(state));
  }

  long countObjects(Predicate<Group> predicate) {
    return overview.groups().stream()
        .filter(predicate)
        .mapToLong(group -> Views.getObjects(group.getView()).getObjectCount())
        .sum();
  }

  ClusterActivity getActivity() {
    if (activity == null) {
      activity = aggregateActivity();
    }
    return activity;
  }

  private ClusterActivity aggregateActivity() {
    ActivityAggregator aggregator = new ActivityAggregator(roster, overview.activity());
    for (Group group : overview.groups()) {
      ShardLearners.Builder learners = ShardLearners.newBuilder();
      for (Member learner : group.getCandidatesList()) {
        if (isCompleteLearner(group, learner)) {
          learners.addCompleteHosts(learner.getHost());
        } else {
          learners.addIncompleteHosts(learner.getHost());
        }
      }
      aggregator.addShard(group.getView(), learners.build());
    }
    return aggregator.buildActivity();
  }

  static boolean isCompleteLearner(Group group, Member member) {
    return Views.findCompleteLearner(group, member.getReplicaId())
            instanceof CompleteLearner learner
        && !learner.getExpired();
  }

  String formatHosts(List<Member> members) {
    return formatHostIndexes(members.stream().map(Member::getHost).toList());
  }

  String formatHostIndexes(List<Integer> hosts) {
    return formatNames(hosts.stream().map(host -> roster.getHost(host).getName()).toList());
  }

  String formatDomains(List<Integer> domains) {
    return formatNames(domains.stream().map(d -> roster.getDomain(d).getName()).toList());
  }
}
