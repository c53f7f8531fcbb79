package io.cordon.replica.store;

import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The heights of one shard whose requests each host may read. A host that has left the group needs
 * the batches up to a settled checkpoint of a later view, to verify it before it deletes its copy.
 */
final class ReadLimits {
  private BitSet listedHosts = new BitSet();

  /** The view in which each host left, until a checkpoint of that view or a later one settles. */
  private final Map<Integer, Long> departureViewsByHost = new TreeMap<>();

  private final Map<Integer, Long> lastHeightsByHost = new TreeMap<>();

  void updateGroup(Group group) {
    BitSet departedHosts = listedHosts;
    listedHosts = new BitSet();
    addListedHosts(group.getView().getMembersList());
    addListedHosts(group.getCandidatesList());
    addListedHosts(group.getFormerMembersList());
    departedHosts.andNot(listedHosts);
    departedHosts.stream()
        .forEach(host -> departureViewsByHost.put(host, group.getView().getNumber()));
    for (Checkpoint checkpoint : group.getCheckpointsList()) {
      if (checkpoint.getHeight() > 0 && checkpoint.getHeight() <= group.getSettledHeight()) {
        setLimits(checkpoint.getView(), group.getCheckpointsList().getLast().getHeight());
      }
    }
  }

  /** Returns the last height that {@code host} may read: 0 for none, Long.MAX_VALUE for all. */
  long getLastHeight(int host) {
    return listedHosts.get(host) || departureViewsByHost.containsKey(host)
        ? Long.MAX_VALUE
        : lastHeightsByHost.getOrDefault(host, 0L);
  }

  private void addListedHosts(List<Member> replicas) {
    replicas.forEach(replica -> listedHosts.set(replica.getHost()));
  }

  private void setLimits(long settledView, long lastHeight) {
    for (Map.Entry<Integer, Long> departure : departureViewsByHost.entrySet()) {
      if (departure.getValue() <= settledView) {
        lastHeightsByHost.put(departure.getKey(), lastHeight);
      }
    }
    departureViewsByHost.values().removeIf(view -> view <= settledView);
  }
}
