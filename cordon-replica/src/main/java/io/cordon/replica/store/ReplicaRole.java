package io.cordon.replica.store;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MissingBatch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.SigningFence;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.ReplicaRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replica id that one copy is bound to, and that id's position in the group.
 *
 * <p>An id signs with one copy only, and a copy changes only by execution, so the id's headers
 * never conflict. The binding is durable before the id asks to join, and the log records it. A
 * member id without such a binding, as after a lost or rolled-back disk, signs nothing and resigns.
 */
public final class ReplicaRole {
  public static final int FORMAT_VERSION = 1;
  private static final int MAX_RECENT_VIEWS = 16;

  public final OfferedSources offeredSources = new OfferedSources();

  private final Storage storage;
  private final long partition;
  private final TreeMap<Long, View> recentViews = new TreeMap<>();
  private final BitSet recentPeers = new BitSet();
  private final ReadLimits readLimits = new ReadLimits();

  /**
   * The latest checkpoint's height when each host last had a candidate. A cancelled candidate needs
   * the batches up to a later checkpoint before it may delete its copy.
   */
  private final Map<Integer, Long> candidateHeightsByHost = new TreeMap<>();

  private ReplicaRecord record;
  private Group group = Group.getDefaultInstance();
  private boolean member;
  private boolean candidate;
  private boolean resigned;
  private boolean unused;
  private boolean voidOrigin;
  private long joinHeight = Long.MAX_VALUE;
  private long lastViewAsMember = -1;
  private long firstRetiredView = -1;
  private @Nullable Checkpoint firstSuccessor;

  public ReplicaRole(Storage storage, long partition, ReplicaRecord record) {
    this.storage = storage;
    this.partition = partition;
    this.record = record;
  }

  public void updateGroup(Group newGroup) {
    List<Member> previousCandidates = group.getCandidatesList();
    group = newGroup;
    View view = group.getView();
    recentViews.put(view.getNumber(), view);
    if (recentViews.size() > MAX_RECENT_VIEWS) {
      recentViews.pollFirstEntry();
    }
    updateRecentPeers(previousCandidates);
    readLimits.updateGroup(group);
    if (Views.hasQuorum(view)) {
      offeredSources.clearOffers();
    }
    Member self = Views.findByReplicaId(view.getMembersList(), getReplicaId());
    member = self != null && record.getMaySign() && !hasJoinedWithOtherCopy();
    // The origin was listed when the copy was created, and only voiding lowers the latest one.
    voidOrigin |=
        hasGroup()
            && record.getCommitIndex() > 0
            && record.getOrigin().getHeight() > getLatestCheckpoint().getHeight();
    candidate = Views.findByReplicaId(group.getCandidatesList(), getReplicaId()) != null;
    if (self != null && member) {
      joinHeight = self.getJoinHeight();
      lastViewAsMember = view.getNumber();
    }
    if (self != null || candidate) {
      firstRetiredView = -1;
    } else if (firstRetiredView < 0) {
      firstRetiredView = view.getNumber();
    }
    if (firstSuccessor == null || !isSuccessor(getLatestCheckpoint())) {
      firstSuccessor =
          group.getCheckpointsList().stream().filter(this::isSuccessor).findFirst().orElse(null);
    }
  }

  /** Returns whether the log has bound the id to this copy, so that no other will sign under it. */
  public boolean isBound() {
    return group.getCopyBindingsList().stream()
        .anyMatch(
            binding ->
                binding.getReplicaId() == getReplicaId() && binding.getCopyId() == partition);
  }

  /** An old feed can make a host that lost its disk build a second copy for an id that joined. */
  public boolean hasJoinedWithOtherCopy() {
    return group.getCopyBindingsList().stream()
        .anyMatch(
            binding ->
                binding.getReplicaId() == getReplicaId() && binding.getCopyId() != partition);
  }

  /** Returns whether the log has voided the checkpoint that the copy started from. */
  public boolean hasVoidOrigin() {
    return voidOrigin;
  }

  /** Binds the copy to a new candidate id, or with 0 to none. */
  public void rebindId(long replicaId, long commitIndex) {
    List<Long> formerIds = new ArrayList<>(record.getFormerReplicaIdsList());
    if (record.getMaySign()) {
      formerIds.add(getReplicaId());
    }
    if (formerIds.size() > MAX_RECENT_VIEWS) {
      formerIds.removeFirst();
    }

    record =
        record.toBuilder()
            .setReplicaId(replicaId)
            .setCommitIndex(commitIndex)
            .setMaySign(false)
            .clearFormerReplicaIds()
            .addAllFormerReplicaIds(formerIds)
            .clearFence()
            .build();
    resigned = false;
    joinHeight = Long.MAX_VALUE;
    lastViewAsMember = -1;
    updateGroup(group);
    writeRecord();
  }

  /** Commits the id to this copy. The caller syncs the log storage before it asks to join. */
  public void allowSigning() {
    unused = false;
    record = record.toBuilder().setMaySign(true).build();
    writeRecord();
  }

  /** Stores {@code fence}. The caller syncs the log storage before it reports the fence. */
  void setFence(SigningFence fence) {
    record = record.toBuilder().setFence(fence).build();
    writeRecord();
  }

  void setFirstRecordedHeight(long height) {
    record = record.toBuilder().setFirstRecordedHeight(height).build();
    writeRecord();
  }

  /** Stores {@code claims}. The caller syncs the log storage before it submits one. */
  public void setMissingBatches(List<MissingBatch> claims) {
    record = record.toBuilder().clearMissingBatches().addAllMissingBatches(claims).build();
    writeRecord();
  }

  void clearFence() {
    record = record.toBuilder().clearFence().build();
    writeRecord();
  }

  public void writeRecord() {
    storage.put(createRecordKey(partition), record.toByteString());
  }

  public static StorageKey createRecordKey(long partition) {
    return new StorageKey(Table.REPLICA_STATE, partition, 0);
  }

  /** Ends the id's service. The copy stays, to serve candidates. */
  public void resignId() {
    resigned = true;
  }

  /** Stores the record of a new copy. */
  public void createRecord() {
    unused = !record.getMaySign();
    writeRecord();
  }

  /** Returns whether this process created the copy, and no id has been allowed to sign with it. */
  public boolean isUnused() {
    return unused;
  }

  public boolean isResigned() {
    return resigned;
  }

  public boolean isMember() {
    return member && !resigned;
  }

  public boolean isCandidate() {
    return candidate && !resigned;
  }

  public boolean isSpare() {
    return isCandidate() && group.getSpareReplicaIdsList().contains(getReplicaId());
  }

  /** Returns whether the feed has shown a group in which the id has no part. */
  public boolean isRetired() {
    return firstRetiredView >= 0;
  }

  public long getJoinHeight() {
    return joinHeight;
  }

  /** Returns whether the copy is retired, and a view without it certified {@code checkpoint}. */
  public boolean isSuccessor(Checkpoint checkpoint) {
    return isRetired() && checkpoint.getHeight() > 0 && checkpoint.getView() >= firstRetiredView;
  }

  /** Returns the first checkpoint that satisfied {@link #isSuccessor}. It may be unlisted now. */
  public @Nullable Checkpoint getFirstSuccessor() {
    return firstSuccessor;
  }

  /** Returns whether the entry's view has this id, which is a member from its join to its end. */
  public boolean canSign(OrderEntry entry) {
    return entry.getHeight() > joinHeight && entry.getView() <= lastViewAsMember;
  }

  /** Returns the member with this id that may sign {@code entry}, or null if none is known. */
  public @Nullable Member findSigner(OrderEntry entry, long replicaId) {
    View view = findViewAt(entry);
    Member signer = Views.findByReplicaId(view.getMembersList(), replicaId);
    return signer != null && signer.getJoinHeight() < entry.getHeight() ? signer : null;
  }

  /** Returns the entry's view, or if the feed skipped it, the next one that is known. */
  public View findViewAt(OrderEntry entry) {
    Map.Entry<Long, View> known = recentViews.ceilingEntry(entry.getView());
    return known == null ? group.getView() : known.getValue();
  }

  public @Nullable Member findRecentMember(long replicaId) {
    for (View view : recentViews.descendingMap().values()) {
      if (Views.findByReplicaId(view.getMembersList(), replicaId) instanceof Member found) {
        return found;
      }
    }
    return null;
  }

  /** Returns whether {@code host} has or recently had a member or a candidate. */
  public boolean isRecentPeer(int host) {
    return host >= 0 && recentPeers.get(host);
  }

  /** Returns whether the recent peer {@code host} may have the requests of {@code batch}. */
  public boolean mayRead(int host, BatchStore.StoredBatch batch) {
    return (batch.isOrdered() ? batch.getHeight() : Long.MAX_VALUE)
        <= readLimits.getLastHeight(host);
  }

  private void updateRecentPeers(List<Member> previousCandidates) {
    if (hasGroup()) {
      long latestHeight = getLatestCheckpoint().getHeight();
      previousCandidates.forEach(
          other -> candidateHeightsByHost.put(other.getHost(), latestHeight));
      long oldestHeight = group.getCheckpoints(0).getHeight();
      candidateHeightsByHost.values().removeIf(height -> height < oldestHeight);
    }
    recentPeers.clear();
    candidateHeightsByHost.keySet().forEach(recentPeers::set);
    recentViews.values().forEach(recent -> addRecentPeers(recent.getMembersList()));
    addRecentPeers(group.getCandidatesList());
    addRecentPeers(group.getFormerMembersList());
  }

  private void addRecentPeers(List<Member> replicas) {
    replicas.forEach(replica -> recentPeers.set(replica.getHost()));
  }

  /** Returns the other hosts that should have the object's data, members first. */
  public List<Integer> listSourceHosts(int localHost) {
    List<Member> holders = new ArrayList<>(group.getView().getMembersList());
    holders.addAll(group.getFormerMembersList());
    List<Integer> hosts = listOtherHosts(holders, localHost);
    hosts.addAll(offeredSources.listHosts());
    return hosts.stream().distinct().toList();
  }

  /** Returns the hosts of {@code replicas} other than {@code localHost}. */
  public static List<Integer> listOtherHosts(List<Member> replicas, int localHost) {
    List<Integer> hosts = new ArrayList<>();
    for (Member replica : replicas) {
      if (replica.getHost() != localHost) {
        hosts.add(replica.getHost());
      }
    }
    return hosts;
  }

  public boolean hasGroup() {
    return group.getCheckpointsCount() > 0;
  }

  /** Returns the latest group, which is empty until an update concerns this copy. */
  public Group getGroup() {
    return group;
  }

  /** Returns the latest certified checkpoint, or the copy's origin if no group is known. */
  public Checkpoint getLatestCheckpoint() {
    return hasGroup() ? group.getCheckpointsList().getLast() : record.getOrigin();
  }

  public ReplicaRecord getRecord() {
    return record;
  }

  public long getPartition() {
    return partition;
  }

  public int getObject() {
    return record.getObject();
  }

  public long getReplicaId() {
    return record.getReplicaId();
  }
}
