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
 * sends. Views and candidates are current for every shard. Heads, checkpoints and reported heights
 * are current for the shards that the host has a replica of. The commit index never decreases in
 * one process, but a restarted host can see an older state than it saw before.
 */
public final class LocalClusterState {
  private final ClusterIdentity cluster;
  private final Group[] groups;
  private final OrderHead[] heads;
  private final Map<Integer, BitSet> placedShardsByHost = new HashMap<>();
  private final BitSet lateDomainHosts = new BitSet();
  private BitSet quarantinedHosts = new BitSet();
  private ShardMap shardMap;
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
    shardMap = cluster.createInitialShardMap();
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
      quarantinedHosts = Quarantines.findHosts(roster, globalState.getQuarantinesList());
      lateDomainHosts.clear();
      globalState
          .getPurgatoryList()
          .forEach(item -> lateDomainHosts.set(item.getHost(), item.getDomainLate()));
    }
    if (update.getConfigsCount() > 0) {
      clients = new ClientDirectory(cluster.getGenesis(), update.getConfigsList().getLast());
    }
    int shardCount = shardMap.getShardCount();
    for (GroupUpdate groupUpdate : update.getGroupsList()) {
      int shard = groupUpdate.getHead().getShard();
      heads[shard] = groupUpdate.getHead();
      if (groupUpdate.hasGroup()) {
        groups[shard] = groupUpdate.getGroup();
        placedShardsByHost.forEach(
            (host, shards) -> shards.set(shard, Views.isPlacedOn(groups[shard], host)));
        shardCount = Math.max(shardCount, shard + 1);
      }
    }
    if (shardCount > shardMap.getShardCount()) {
      shardMap =
          ShardMap.ofViews(Arrays.stream(groups, 0, shardCount).map(Group::getView).toList());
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

  /** Returns whether {@code host} must get no request data. */
  public boolean isQuarantined(int host) {
    return host >= 0 && quarantinedHosts.get(host);
  }

  public ShardMap getShardMap() {
    return shardMap;
  }

  public int getShardCount() {
    return shardMap.getShardCount();
  }

  public boolean isKnownShard(int shard) {
    return shard >= 0 && shard < getShardCount();
  }

  /** Returns the default instance for a shard that a later split may create. */
  public Group getGroup(int shard) {
    return groups[shard];
  }

  /** Returns an immutable copy, by shard. */
  public List<Group> listGroups() {
    return List.of(Arrays.copyOf(groups, getShardCount()));
  }

  /**
   * Returns the shards with a member or candidate on {@code host}. Only the first call for a host
   * scans all groups.
   */
  public BitSet getPlacedShards(int host) {
    return (BitSet) placedShardsByHost.computeIfAbsent(host, this::findPlacedShards).clone();
  }

  private BitSet findPlacedShards(int host) {
    BitSet shards = new BitSet();
    for (int shard = 0; shard < getShardCount(); shard++) {
      shards.set(shard, Views.isPlacedOn(groups[shard], host));
    }
    return shards;
  }

  public OrderHead getHead(int shard) {
    return heads[shard];
  }

  /** Returns the clients under the configuration in force. */
  public ClientDirectory getClients() {
    return clients;
  }
}
