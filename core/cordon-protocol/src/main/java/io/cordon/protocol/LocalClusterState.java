package io.cordon.protocol;

import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.OrderHead;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One host's copy of the replicated cluster state, built from the updates that its own domain
 * sends. Views and candidates are current for every object. Heads, checkpoints and reported heights
 * are current for the objects that the host has a replica of. The commit index never decreases in
 * one process, but a restarted host can see an older state than it saw before.
 */
public final class LocalClusterState {
  private final ClusterIdentity cluster;
  private final Group[] groups;
  private final OrderHead[] heads;
  private final Map<Integer, BitSet> placedObjectsByHost = new HashMap<>();
  private final BitSet lateDomainHosts = new BitSet();
  private ClientDirectory clients;
  private Roster roster;
  private GlobalState globalState = GlobalState.getDefaultInstance();
  private long commitIndex = -1;
  private long logTimeMs;
  private long activeTimeMs;

  public LocalClusterState(ClusterIdentity cluster) {
    this.cluster = cluster;
    groups = new Group[cluster.getObjectCount()];
    heads = new OrderHead[cluster.getObjectCount()];
    Arrays.fill(groups, Group.getDefaultInstance());
    Arrays.fill(heads, OrderHead.getDefaultInstance());
    roster = cluster.getGenesisRoster();
    clients = new ClientDirectory(cluster.getGenesis(), cluster.getInitialConfig());
  }

  /** Applies a full update, or the next partial one. */
  public void applyUpdate(ClusterUpdate update) {
    commitIndex = update.getCommitIndex();
    logTimeMs = update.getLogTimeMs();
    activeTimeMs = update.getActiveTimeMs();
    if (update.hasMembership() && update.getMembership().getEpoch() != roster.getEpoch()) {
      roster = new Roster(update.getMembership());
    }
    if (update.hasGlobalState()) {
      globalState = update.getGlobalState();
      lateDomainHosts.clear();
      globalState
          .getPurgatoryList()
          .forEach(item -> lateDomainHosts.set(item.getHost(), item.getDomainLate()));
    }
    if (update.getConfigsCount() > 0) {
      clients = new ClientDirectory(cluster.getGenesis(), update.getConfigsList().getLast());
    }
    for (GroupUpdate groupUpdate : update.getGroupsList()) {
      int object = groupUpdate.getHead().getObject();
      heads[object] = groupUpdate.getHead();
      if (groupUpdate.hasGroup()) {
        groups[object] = groupUpdate.getGroup();
        placedObjectsByHost.forEach(
            (host, objects) -> objects.set(object, Views.isPlacedOn(groups[object], host)));
      }
    }
  }

  /** Returns false until the first full update; groups and heads are empty until then. */
  public boolean isInitialized() {
    return commitIndex >= 0;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public long getLogTimeMs() {
    return logTimeMs;
  }

  public long getActiveTimeMs() {
    return activeTimeMs;
  }

  public Roster getRoster() {
    return roster;
  }

  public GlobalState getGlobalState() {
    return globalState;
  }

  /** Returns whether the log displaces all members on {@code host} without further complaints. */
  public boolean isInLateDomain(int host) {
    return lateDomainHosts.get(host);
  }

  public Group getGroup(int object) {
    return groups[object];
  }

  /** Returns an immutable copy, by object. */
  public List<Group> listGroups() {
    return List.of(groups);
  }

  /**
   * Returns the objects with a member or candidate on {@code host}. Only the first call for a host
   * scans all groups.
   */
  public BitSet getPlacedObjects(int host) {
    return (BitSet) placedObjectsByHost.computeIfAbsent(host, this::findPlacedObjects).clone();
  }

  private BitSet findPlacedObjects(int host) {
    BitSet objects = new BitSet();
    for (int object = 0; object < groups.length; object++) {
      objects.set(object, Views.isPlacedOn(groups[object], host));
    }
    return objects;
  }

  public OrderHead getHead(int object) {
    return heads[object];
  }

  /** Returns the clients under the configuration in force. */
  public ClientDirectory getClients() {
    return clients;
  }
}
