package io.cordon.testkit.report;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Queries on the certified management records, which are complete up to {@code logTimeMs}. */
public final class ManagementHistory {
  /** A view and the log times during which it was current, the end excluded. */
  record ViewSpan(View view, long startMs, long endMs) {}

  private final List<ManagementRecord> records;
  private final long logTimeMs;
  private final Map<Integer, List<ViewSpan>> viewsByShard = new TreeMap<>();
  private final Map<Integer, List<ViewSpan>> viewsByObject = new TreeMap<>();
  private final SortedSet<String> excludedDomains = new TreeSet<>();
  private final SortedSet<String> purgatoryHosts = new TreeSet<>();
  private final CopyHistory copies;
  private Membership membership;

  public ManagementHistory(Genesis genesis, List<ManagementRecord> records, long logTimeMs) {
    this.records = records;
    this.logTimeMs = logTimeMs;
    this.copies = new CopyHistory(genesis, records);
    this.membership = genesis.getMembership();
    for (ManagementRecord record : records) {
      if (record.hasViewChange()) {
        addView(record.getViewChange().getView(), record.getLogTimeMs());
      } else if (record.hasMembershipChange()) {
        membership = record.getMembershipChange().getMembership();
        membership.getDomainsList().stream()
            .filter(Domain::hasExclusion)
            .forEach(domain -> excludedDomains.add(domain.getName()));
      } else if (record.getPurgatoryChange().getEntered()) {
        record
            .getPurgatoryChange()
            .getHostsList()
            .forEach(host -> purgatoryHosts.add(getHostName(host)));
      }
    }
    viewsByShard.values().stream().flatMap(List::stream).forEach(this::indexByObject);
  }

  private void indexByObject(ViewSpan span) {
    Views.getObjects(span.view())
        .streamObjects()
        .forEach(object -> viewsByObject.computeIfAbsent(object, _ -> new ArrayList<>()).add(span));
  }

  private void addView(View view, long startMs) {
    List<ViewSpan> views = viewsByShard.computeIfAbsent(view.getShard(), _ -> new ArrayList<>());
    if (!views.isEmpty()) {
      ViewSpan previous = views.removeLast();
      views.add(new ViewSpan(previous.view(), previous.startMs(), startMs));
    }
    views.add(new ViewSpan(view, startMs, Long.MAX_VALUE));
  }

  public List<ManagementRecord> getRecords() {
    return records;
  }

  CopyHistory getCopies() {
    return copies;
  }

  public long getLogTimeMs() {
    return logTimeMs;
  }

  /** Returns the views that have had each object, in all shards. */
  Map<Integer, List<ViewSpan>> getViewsByObject() {
    return viewsByObject;
  }

  List<ViewSpan> listViewsOfShard(int shard) {
    return viewsByShard.getOrDefault(shard, List.of());
  }

  /** Returns the last view of each shard. */
  public List<View> listFinalViews() {
    return viewsByShard.values().stream().map(spans -> spans.getLast().view()).toList();
  }

  public SortedSet<String> getExcludedDomains() {
    return excludedDomains;
  }

  SortedSet<String> getPurgatoryHosts() {
    return purgatoryHosts;
  }

  public String getHostName(int host) {
    return membership.getHosts(host).getName();
  }

  public List<String> getMemberNames(View view) {
    return view.getMembersList().stream().map(member -> getHostName(member.getHost())).toList();
  }

  /** Returns the domains that have any of {@code hostNames}. */
  public Set<String> getDomainsOf(Collection<String> hostNames) {
    return membership.getHostsList().stream()
        .filter(host -> hostNames.contains(host.getName()))
        .map(host -> membership.getDomains(host.getDomain()).getName())
        .collect(Collectors.toSet());
  }

  /** Counts a member once for each of its objects, so that a split does not change the count. */
  int countLiveReplicas(long timeMs) {
    return viewsByShard.values().stream()
        .flatMap(List::stream)
        .filter(span -> span.startMs() <= timeMs && timeMs < span.endMs())
        .mapToInt(
            span -> span.view().getMembersCount() * Views.getObjects(span.view()).getObjectCount())
        .sum();
  }
}
