package io.cordon.replica.store;

import io.cordon.protocol.Invariants;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.View;
import io.cordon.replica.proto.ReplicaRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replica id that one copy is bound to, and that id's {@link RoleState}.
 *
 * <p>An id signs with one copy only, and a copy changes only by execution, so the id's headers
 * never conflict. The binding is durable before the id asks to join, and the log records it. A
 * member id without such a binding, as after a lost or rolled-back disk, signs nothing and resigns.
 */
public final class ReplicaRole {

  private static final int MAX_RECENT_VIEWS = 16;

  public final OfferedSources offeredSources = new OfferedSources();

  private final ReplicaStore store;
  private final TreeMap<Long, View> recentViews = new TreeMap<>();
  private final BitSet recentPeers = new BitSet();
  private final ReadLimits readLimits = new ReadLimits();

  /**
   * The latest checkpoint's height when each host last had a candidate. A cancelled candidate needs
   * the batches up to a later checkpoint before it may delete its copy.
   */
  private final Map<Integer, Long> candidateHeightsByHost = new TreeMap<>();

  private RoleState state = RoleState.UNKNOWN;
  private Group group = Group.getDefaultInstance();
  private boolean voidOrigin;
  private long joinHeight = Long.MAX_VALUE;
  private long lastViewAsMember = -1;
  private long firstRetiredView = -1;
  private long headHeight;
  private long retirementHeight;
  private List<Member> holders = List.of();
  private @Nullable Checkpoint firstSuccessor;

  public ReplicaRole(ReplicaStore store) {
    this.store = store;
  }

  /** {@code newHeadHeight} is the shard's height in the commit that has {@code newGroup}. */
  public void updateGroup(Group newGroup, long newHeadHeight) {
    headHeight = newHeadHeight;
    if (!newGroup.equals(group)) {
      applyGroup(newGroup);
    }
    // Later comparisons with the same instance take constant time.
    group = newGroup;
  }

  private void applyGroup(Group newGroup) {
    List<Member> previousCandidates = group.getCandidatesList();
    group = newGroup;
    holders = Views.listHolders(group);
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
    RoleState listedState = getListedState(/* inView= */ self != null);
    ReplicaRecord record = store.getRecord();
    // The origin was listed when the copy was created, and only voiding lowers the latest one.
    voidOrigin |=
        hasGroup()
            && record.getCommitIndex() > 0
            && record.getOrigin().getHeight() > getLatestCheckpoint().getHeight();
    if (self != null && listedState == RoleState.MEMBER) {
      joinHeight = self.getJoinHeight();
      lastViewAsMember = view.getNumber();
    }
    if (listedState == RoleState.RETIRED && !isRetired()) {
      firstRetiredView = view.getNumber();
      retirementHeight = headHeight;
    }
    if (state != RoleState.RESIGNED || listedState == RoleState.RETIRED) {
      transitionTo(listedState);
    }
    if (firstSuccessor == null || !isSuccessor(getLatestCheckpoint())) {
      firstSuccessor =
          group.getCheckpointsList().stream().filter(this::isSuccessor).findFirst().orElse(null);
    }
  }

  private RoleState getListedState(boolean inView) {
    if (inView) {
      return store.maySign() && !hasJoinedWithOtherCopy()
          ? RoleState.MEMBER
          : RoleState.UNBOUND_MEMBER;
    }
    if (Views.findByReplicaId(group.getCandidatesList(), getReplicaId()) == null) {
      return RoleState.RETIRED;
    }
    // A founding member has no binding, and keeps its id when it becomes a learner.
    return store.maySign()
            && Views.findCompleteLearner(group, getReplicaId()) != null
            && !hasJoinedWithOtherCopy()
        ? RoleState.LEARNER
        : RoleState.CANDIDATE;
  }

  private void transitionTo(RoleState next) {
    if (next != state) {
      Invariants.checkInvariant(
          state.canTransitionTo(next),
          "replica %d cannot change from role %s to %s",
          getReplicaId(),
          state,
          next);
      state = next;
    }
  }

  /** Returns whether the log has bound the id to this copy, so that no other will sign under it. */
  public boolean isBound() {
    return group.getCopyBindingsList().stream()
        .anyMatch(
            binding ->
                binding.getReplicaId() == getReplicaId()
                    && binding.getCopyId() == store.getPartition());
  }

  /** An old feed can make a host that lost its disk build a second copy for an id that joined. */
  public boolean hasJoinedWithOtherCopy() {
    return group.getCopyBindingsList().stream()
        .anyMatch(
            binding ->
                binding.getReplicaId() == getReplicaId()
                    && binding.getCopyId() != store.getPartition());
  }

  /** Returns whether the log has voided the checkpoint that the copy started from. */
  public boolean hasVoidOrigin() {
    return voidOrigin;
  }

  /** Binds the copy to a new candidate id, or with 0 to none. */
  public void rebindId(long replicaId, long commitIndex) {
    transitionTo(RoleState.UNKNOWN);
    store.replaceId(replicaId, commitIndex);
    joinHeight = Long.MAX_VALUE;
    lastViewAsMember = -1;
    applyGroup(group);
  }

  /** Ends the id's service. The copy stays, to serve candidates. */
  public void resignId() {
    if (!isRetired()) {
      transitionTo(RoleState.RESIGNED);
    }
  }

  public RoleState getState() {
    return state;
  }

  public boolean isMember() {
    return state == RoleState.MEMBER;
  }

  /** Returns whether the id is a learner, complete or not. */
  public boolean isCandidate() {
    return state == RoleState.CANDIDATE || state == RoleState.LEARNER;
  }

  /** Returns whether the id votes, signs and reports: it is a member or a complete learner. */
  public boolean isHolder() {
    return state == RoleState.MEMBER || state == RoleState.LEARNER;
  }

  /** Returns whether the id is a learner for which no vacancy waits. */
  public boolean isSpare() {
    return isCandidate() && group.getSpareReplicaIdsList().contains(getReplicaId());
  }

  /** Returns the group's members, followed by its complete learners. */
  public List<Member> getHolders() {
    return holders;
  }

  public boolean isRetired() {
    return state == RoleState.RETIRED;
  }

  /** Returns whether the id has resigned or is retired. */
  public boolean hasEnded() {
    return state == RoleState.RESIGNED || state == RoleState.RETIRED;
  }

  public long getJoinHeight() {
    return joinHeight;
  }

  /**
   * Returns whether the copy is retired, and a view without it certified {@code checkpoint}, which
   * covers all that the id has signed.
   */
  public boolean isSuccessor(Checkpoint checkpoint) {
    return isRetired()
        && checkpoint.getHeight() >= Math.max(1, retirementHeight)
        && checkpoint.getView() >= firstRetiredView;
  }

  /** Returns the first checkpoint that satisfied {@link #isSuccessor}. It may be unlisted now. */
  public @Nullable Checkpoint getFirstSuccessor() {
    return firstSuccessor;
  }

  /**
   * A learner's signature is an endorsement. A former member still signs the heights of its views.
   */
  public boolean canSign(OrderEntry entry) {
    return isHolder() || (entry.getHeight() > joinHeight && entry.getView() <= lastViewAsMember);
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

  /** Returns the learner, or the member of a recent view, with {@code replicaId}. */
  public @Nullable Member findRecentReplica(long replicaId) {
    for (View view : recentViews.descendingMap().values()) {
      if (Views.findByReplicaId(view.getMembersList(), replicaId) instanceof Member found) {
        return found;
      }
    }
    return Views.findByReplicaId(group.getCandidatesList(), replicaId);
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

  /** Returns the other hosts that should have the shard's data, members first. */
  public List<Integer> listSourceHosts(int localHost) {
    List<Integer> hosts = listOtherHosts(holders, localHost);
    hosts.addAll(listOtherHosts(group.getFormerMembersList(), localHost));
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
    return hasGroup() ? group.getCheckpointsList().getLast() : store.getRecord().getOrigin();
  }

  public int getShard() {
    return store.getRecord().getShard();
  }

  public long getReplicaId() {
    return store.getRecord().getReplicaId();
  }
}
