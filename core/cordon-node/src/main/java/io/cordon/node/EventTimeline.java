package io.cordon.node;

import io.cordon.node.ClusterOverview.Event;
import io.cordon.node.ClusterOverview.EventKind;
import io.cordon.node.ClusterOverview.Recovery;
import io.cordon.protocol.Abuses;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.PendingSplits;
import io.cordon.protocol.Quarantines;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.PendingExclusion;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.proto.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Derives events from successive cluster states, logs them, and keeps the latest for the status
 * page. It needs only the feed, so it works on every host. The first state yields no events.
 */
final class EventTimeline {
  static final int MAX_EVENTS = 100;
  static final int MAX_RECOVERIES = 20;

  private static final Logger LOG = LoggerFactory.getLogger(EventTimeline.class);

  private final LocalClusterState clusterState;
  private final Deque<Event> events = new ArrayDeque<>();
  private final Deque<Recovery> recoveries = new ArrayDeque<>();
  private final Map<Integer, View> viewsByShard = new HashMap<>();
  private final BitSet degradedShards = new BitSet();
  private final BitSet shardsWithoutQuorum = new BitSet();
  private final BitSet recoveringDomains = new BitSet();
  private Roster roster;
  private GlobalState globalState = GlobalState.getDefaultInstance();
  private boolean initialized;
  private int validatorHost = -1;
  private OptionalLong stallStartMs = OptionalLong.empty();
  private long recoveryStartMs;
  private int lostReplicaCount;

  EventTimeline(LocalClusterState clusterState) {
    this.clusterState = clusterState;
    roster = clusterState.getRoster();
  }

  /** Call this after {@code update} is applied to the view. */
  void onUpdate(ClusterUpdate update) {
    // The first commits after a stall can hold blocks from before it.
    long gapMs = clusterState.getLogTimeMs() - stallStartMs.orElse(Long.MAX_VALUE);
    if (gapMs >= Node.MAX_UPDATE_AGE_MS) {
      stallStartMs = OptionalLong.empty();
      addEvent(EventKind.LOG_RESUMED, List.of("after " + gapMs / 1_000 + " s"));
    }
    if (update.hasMembership()) {
      compareMembership();
    }
    if (update.hasGlobalState()) {
      compareGlobalState();
    }
    if (update.getFull()
        || update.getGroupsList().stream().anyMatch(GroupUpdate::getPlacementChanged)) {
      compareViews(update);
    }
    initialized = true;
  }

  /** The feed also reports a new term of the same validator, which is not an event. */
  void onValidatorChanged(int host) {
    if (validatorHost >= 0 && host != validatorHost && roster.isKnownHost(host)) {
      addEvent(EventKind.VALIDATOR_CHANGED, List.of(getHostName(host)));
    }
    validatorHost = host;
  }

  /** Reports that commits have stopped reaching this host. */
  void onStall(List<Integer> missingDomains) {
    if (clusterState.getCommitIndex() > 0) {
      stallStartMs = OptionalLong.of(clusterState.getLogTimeMs());
      List<String> names = missingDomains.stream().map(this::getDomainName).toList();
      addEvent(EventKind.LOG_STALLED, names.isEmpty() ? List.of("unknown") : names);
    }
  }

  List<Event> listEvents() {
    return List.copyOf(events);
  }

  List<Recovery> listRecoveries() {
    List<Recovery> result = new ArrayList<>(recoveries);
    if (lostReplicaCount > 0) {
      result.addFirst(createRecovery());
    }
    return List.copyOf(result);
  }

  private void compareMembership() {
    Roster previous = roster;
    roster = clusterState.getRoster();
    Predicate<Domain> isExcluded = Domain::hasExclusion;
    BitSet wasExcluded = selectDomains(previous, isExcluded);
    BitSet present = selectDomains(roster, domain -> !domain.getRemoved());
    BitSet wasPresent = selectDomains(previous, domain -> !domain.getRemoved());
    BitSet active = createSet(roster.getActiveDomains());
    active.and(wasExcluded);
    addEvent(EventKind.DOMAIN_READMITTED, listNames(active, this::getDomainName));
    addDifference(
        EventKind.DOMAIN_EXCLUDED,
        selectDomains(roster, isExcluded),
        wasExcluded,
        this::getDomainName);
    addDifference(EventKind.DOMAIN_ADDED, present, wasPresent, this::getDomainName);
    addDifference(EventKind.DOMAIN_REMOVED, wasPresent, present, this::getDomainName);
  }

  private void compareGlobalState() {
    GlobalState previous = globalState;
    globalState = clusterState.getGlobalState();
    BitSet purgatory = getPurgatoryHosts(globalState);
    BitSet previousPurgatory = getPurgatoryHosts(previous);
    addPurgatoryEvents(previousPurgatory);
    addDifference(EventKind.PURGATORY_LEFT, previousPurgatory, purgatory, this::getHostName);
    addSecurityEvents(previous);
    BitSet draining = createSet(globalState.getDrainingHostsList());
    BitSet previousDraining = createSet(previous.getDrainingHostsList());
    addDifference(EventKind.DRAIN_STARTED, draining, previousDraining, this::getHostName);
    addDifference(EventKind.DRAIN_ENDED, previousDraining, draining, this::getHostName);
    addDifference(
        EventKind.EXCLUSION_ALARM,
        getPendingDomains(globalState),
        getPendingDomains(previous),
        this::getDomainName);
    if (globalState.getOperatorSequence() > previous.getOperatorSequence()) {
      addEvent(
          EventKind.OPERATOR_CHANGE, List.of(Long.toString(globalState.getOperatorSequence() - 1)));
    }
  }

  private void addSecurityEvents(GlobalState previous) {
    BitSet hosts = Quarantines.findHosts(roster, globalState.getQuarantinesList());
    BitSet previousHosts = Quarantines.findHosts(roster, previous.getQuarantinesList());
    addDifference(EventKind.QUARANTINE_STARTED, hosts, previousHosts, this::getHostName);
    addDifference(EventKind.QUARANTINE_ENDED, previousHosts, hosts, this::getHostName);
    List<String> current = Abuses.describeSuspicions(roster, globalState);
    List<String> earlier = Abuses.describeSuspicions(roster, previous);
    addEvent(
        EventKind.SUSPICION_STARTED,
        current.stream().filter(text -> !earlier.contains(text)).toList());
    addEvent(
        EventKind.SUSPICION_ENDED,
        earlier.stream().filter(text -> !current.contains(text)).toList());
  }

  /** A host that has missed commits learns of a purgatory after its start. */
  private void addPurgatoryEvents(BitSet previousHosts) {
    Map<Long, List<String>> namesByStartMs = new TreeMap<>();
    for (PurgatoryEntry entry : globalState.getPurgatoryList()) {
      if (!previousHosts.get(entry.getHost())) {
        namesByStartMs
            .computeIfAbsent(entry.getStartTimeMs(), _ -> new ArrayList<>())
            .add(getHostName(entry.getHost()));
      }
    }
    namesByStartMs.forEach(
        (startMs, names) -> addEvent(startMs, EventKind.PURGATORY_ENTERED, names));
  }

  private void compareViews(ClusterUpdate update) {
    if (update.getFull()) {
      // The host has missed commits, so it does not know when members left and joined.
      viewsByShard.clear();
      recoveringDomains.clear();
      lostReplicaCount = 0;
    }
    if (lostReplicaCount == 0) {
      recoveryStartMs = clusterState.getLogTimeMs();
    }
    BitSet previousWithoutQuorum = (BitSet) shardsWithoutQuorum.clone();
    for (GroupUpdate group : update.getGroupsList()) {
      if (group.hasGroup()) {
        int shard = group.getHead().getShard();
        View view = group.getGroup().getView();
        if (!update.getFull() && !viewsByShard.containsKey(shard)) {
          addEvent(EventKind.SHARD_SPLIT, List.of(Views.getObjects(view).toString()));
        }
        replaceView(shard, view);
      }
    }
    addDifference(
        EventKind.QUORUM_LOST, shardsWithoutQuorum, previousWithoutQuorum, this::formatObjects);
    addDifference(
        EventKind.QUORUM_RESTORED, previousWithoutQuorum, shardsWithoutQuorum, this::formatObjects);
    if (lostReplicaCount > 0 && degradedShards.isEmpty()) {
      finishRecovery();
    }
  }

  private void replaceView(int shard, View current) {
    boolean degraded = current.getMembersCount() < current.getReplicaCount();
    degradedShards.set(shard, degraded);
    shardsWithoutQuorum.set(
        shard,
        !Views.hasQuorum(current)
            && !PendingSplits.isForming(globalState, current, clusterState.getLogTimeMs()));
    for (Member member : getView(shard).getMembersList()) {
      if (Views.findByReplicaId(current.getMembersList(), member.getReplicaId()) == null
          && (degraded || isConvicted(member.getHost()))) {
        lostReplicaCount += Views.getObjects(current).getObjectCount();
        recoveringDomains.set(member.getDomain());
      }
    }
    viewsByShard.put(shard, current);
  }

  private View getView(int shard) {
    return viewsByShard.getOrDefault(shard, View.getDefaultInstance());
  }

  private String formatObjects(int shard) {
    return Views.getObjects(getView(shard)).toString();
  }

  private boolean isConvicted(int host) {
    return roster.getDomain(roster.getDomainOf(host)).hasExclusion()
        || globalState.getPurgatoryList().stream().anyMatch(entry -> entry.getHost() == host);
  }

  private void finishRecovery() {
    Recovery recovery = createRecovery();
    addBounded(recoveries, recovery, MAX_RECOVERIES);
    LOG.atInfo()
        .addKeyValue("domains", String.join(" ", recovery.domains()))
        .addKeyValue("replica_count", recovery.replicaCount())
        .addKeyValue("duration_ms", recovery.durationMs())
        .log("recovery completed");
    recoveringDomains.clear();
    lostReplicaCount = 0;
  }

  private Recovery createRecovery() {
    return new Recovery(
        recoveryStartMs,
        clusterState.getLogTimeMs() - recoveryStartMs,
        degradedShards.isEmpty(),
        listNames(recoveringDomains, this::getDomainName),
        lostReplicaCount);
  }

  /** Adds an event for the indexes that are in {@code included} and not in {@code omitted}. */
  private void addDifference(
      EventKind kind, BitSet included, BitSet omitted, IntFunction<String> nameFunction) {
    BitSet difference = (BitSet) included.clone();
    difference.andNot(omitted);
    addEvent(kind, listNames(difference, nameFunction));
  }

  private void addEvent(EventKind kind, List<String> subjects) {
    addEvent(clusterState.getLogTimeMs(), kind, subjects);
  }

  private void addEvent(long logTimeMs, EventKind kind, List<String> subjects) {
    if (initialized && !subjects.isEmpty()) {
      addBounded(events, new Event(logTimeMs, kind, subjects), MAX_EVENTS);
      LOG.atLevel(kind.warning ? Level.WARN : Level.INFO)
          .addKeyValue(kind.subjectKey, String.join(" ", subjects))
          .addKeyValue("commit_index", clusterState.getCommitIndex())
          .log(kind.message);
    }
  }

  private String getHostName(int host) {
    return roster.isKnownHost(host) ? roster.getHost(host).getName() : Integer.toString(host);
  }

  private String getDomainName(int domain) {
    return roster.isKnownDomain(domain)
        ? roster.getDomain(domain).getName()
        : Integer.toString(domain);
  }

  private static <T> void addBounded(Deque<T> entries, T entry, int maxSize) {
    entries.addFirst(entry);
    if (entries.size() > maxSize) {
      entries.removeLast();
    }
  }

  private static List<String> listNames(BitSet indexes, IntFunction<String> nameFunction) {
    return indexes.stream().mapToObj(nameFunction).toList();
  }

  private static BitSet selectDomains(Roster roster, Predicate<Domain> predicate) {
    BitSet domains = new BitSet();
    for (int domain = 0; domain < roster.getDomainCount(); domain++) {
      domains.set(domain, predicate.test(roster.getDomain(domain)));
    }
    return domains;
  }

  private static BitSet getPurgatoryHosts(GlobalState globalState) {
    return createSet(globalState.getPurgatoryList().stream().map(PurgatoryEntry::getHost).toList());
  }

  private static BitSet getPendingDomains(GlobalState globalState) {
    return createSet(
        globalState.getPendingExclusionsList().stream().map(PendingExclusion::getDomain).toList());
  }

  private static BitSet createSet(List<Integer> indexes) {
    BitSet set = new BitSet();
    indexes.forEach(set::set);
    return set;
  }
}
