package io.cordon.cluster;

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
final class CommitChanges {
  final ClusterUpdate.Builder update = ClusterUpdate.newBuilder();
  final List<ManagementRecord> records = new ArrayList<>();
  final List<AcceptedRecord> acceptedRecords = new ArrayList<>();

  /** By object, the members removed from each group whose view has changed. */
  final TreeMap<Integer, List<Removal>> viewChanges = new TreeMap<>();

  // Sanctions wait for the last block of the commit, so all its entries are ordered in one view.
  final TreeSet<Integer> downHosts = new TreeSet<>();
  final TreeSet<Integer> twinDomains = new TreeSet<>();
  final TreeSet<Long> resignedReplicaIds = new TreeSet<>();
  final TreeMap<Integer, Long> lostHeightsByObject = new TreeMap<>();
  final TreeSet<Integer> refutedObjects = new TreeSet<>();

  boolean accusationsChanged;
  boolean standingChanged;
  boolean placementRequired;

  private final TreeMap<Integer, GroupUpdate.Builder> groupUpdates = new TreeMap<>();
  private final BitSet changedGroups = new BitSet();

  GroupUpdate.Builder getGroupUpdate(GroupState group) {
    return groupUpdates.computeIfAbsent(group.object, _ -> GroupUpdate.newBuilder());
  }

  void markGroupChanged(GroupState group) {
    getGroupUpdate(group);
    changedGroups.set(group.object);
  }

  void markPlacementChanged(GroupState group) {
    getGroupUpdate(group).setPlacementChanged(true);
    changedGroups.set(group.object);
    placementRequired = true;
  }

  /** Returns the mutable list of the removals in this commit's view change. */
  List<Removal> markViewChanged(GroupState group) {
    markPlacementChanged(group);
    return viewChanges.computeIfAbsent(group.object, _ -> new ArrayList<>());
  }

  void markStandingChanged() {
    standingChanged = true;
    placementRequired = true;
  }

  void addGroupUpdates(List<GroupState> groups, Roster roster) {
    groupUpdates.forEach(
        (object, groupUpdate) -> {
          GroupState group = groups.get(object);
          if (changedGroups.get(object)) {
            groupUpdate.setGroup(group.buildGroup(roster));
          }
          update.addGroups(groupUpdate.setHead(group.chain.getHead()));
        });
  }
}
