package io.cordon.cluster.state;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Removal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the commit being applied has changed or decided so far. It does not outlive the commit. */
public final class CommitChanges {
  public final ClusterUpdate.Builder update = ClusterUpdate.newBuilder();
  public final List<ManagementRecord> records = new ArrayList<>();
  public final List<AcceptedRecord> acceptedRecords = new ArrayList<>();

  /** By shard, the members removed from each group whose view has changed. */
  public final TreeMap<Integer, List<Removal>> viewChanges = new TreeMap<>();

  // Sanctions wait for the last block of the commit, so all its entries are ordered in one view.
  public final TreeSet<Integer> downHosts = new TreeSet<>();
  public final TreeSet<Integer> equivocatingDomains = new TreeSet<>();
  public final TreeSet<Long> resignedReplicaIds = new TreeSet<>();
  public final TreeMap<Integer, Long> lostHeightsByShard = new TreeMap<>();
  public final TreeSet<Integer> refutedShards = new TreeSet<>();

  public boolean accusationsChanged;
  public boolean globalStateChanged;
  public boolean placementRequired;

  private final TreeMap<Integer, GroupUpdate.Builder> groupUpdates = new TreeMap<>();
  private final BitSet changedGroups = new BitSet();

  public GroupUpdate.Builder getGroupUpdate(GroupState group) {
    return groupUpdates.computeIfAbsent(group.shard, _ -> GroupUpdate.newBuilder());
  }

  public void markGroupChanged(GroupState group) {
    getGroupUpdate(group);
    changedGroups.set(group.shard);
  }

  /** Sends the group to every host, and not only to those with one of its replicas. */
  public void markCopiesChanged(GroupState group) {
    getGroupUpdate(group).setPlacementChanged(true);
    changedGroups.set(group.shard);
  }

  public void markPlacementChanged(GroupState group) {
    markCopiesChanged(group);
    placementRequired = true;
  }

  /** Returns the mutable list of the removals in this commit's view change. */
  public List<Removal> markViewChanged(GroupState group) {
    markPlacementChanged(group);
    return viewChanges.computeIfAbsent(group.shard, _ -> new ArrayList<>());
  }

  public boolean isPlacementChanged(GroupState group) {
    return changedGroups.get(group.shard) && getGroupUpdate(group).getPlacementChanged();
  }

  public void markGlobalStateChanged() {
    globalStateChanged = true;
    placementRequired = true;
  }

  public void addGroupUpdates(List<GroupState> groups, Roster roster) {
    groupUpdates.forEach(
        (shard, groupUpdate) -> {
          GroupState group = groups.get(shard);
          if (changedGroups.get(shard)) {
            groupUpdate.setGroup(group.buildGroup(roster));
          }
          update.addGroups(groupUpdate.setHead(group.chain.getHead()));
        });
  }
}
