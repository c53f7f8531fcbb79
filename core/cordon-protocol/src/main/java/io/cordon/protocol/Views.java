package io.cordon.protocol;

import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CompleteLearner;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries on a {@link View} and on lists of members or candidates. */
public final class Views {
  private Views() {}

  /** Returns q. */
  public static int getQuorum(View view) {
    return Quorums.getGroupQuorum(view.getReplicaCount());
  }

  public static boolean hasMember(View view, int host, long replicaId) {
    return findByReplicaId(view.getMembersList(), replicaId) instanceof Member member
        && member.getHost() == host;
  }

  public static boolean hasQuorum(View view) {
    return view.getMembersCount() >= getQuorum(view);
  }

  /**
   * Returns whether a header of {@code view} can be of a history that a rollback has lost. It then
   * proves nothing by contradicting this history's order or headers.
   */
  public static boolean mayPrecedeRollback(GlobalState globalState, long view) {
    return globalState.getTimeUnconfirmed()
        || Long.compareUnsigned(view, globalState.getRestartView()) < 0;
  }

  /** Returns the order of domains in which all clients prefer the proposers of {@code shard}. */
  public static Comparator<Integer> createProposerOrder(int shard) {
    return Comparator.comparingLong(
        domain ->
            Digests.computeDigest(
                    Purpose.PLACEMENT, Digests.encodeLong((long) shard << Integer.SIZE | domain))
                .asReadOnlyByteBuffer()
                .getLong());
  }

  /**
   * Returns whether {@code view} is above the current view of {@code group}. It can then be of a
   * lost history that restarted at a later log time, and no receipt of this history has it.
   */
  public static boolean isFutureView(Group group, long view) {
    return Long.compareUnsigned(view, group.getView().getNumber()) > 0;
  }

  /** Returns whether {@code host} has a member or a candidate of {@code group}. */
  public static boolean isPlacedOn(Group group, int host) {
    return findReplicaOn(group, host) != null;
  }

  public static @Nullable Member findByHost(List<Member> members, int host) {
    for (Member member : members) {
      if (member.getHost() == host) {
        return member;
      }
    }
    return null;
  }

  public static @Nullable Member findByReplicaId(List<Member> members, long replicaId) {
    for (Member member : members) {
      if (member.getReplicaId() == replicaId) {
        return member;
      }
    }
    return null;
  }

  /** Returns the member or candidate of {@code group} on {@code host}, or null. */
  public static @Nullable Member findReplicaOn(Group group, int host) {
    Member member = findByHost(group.getView().getMembersList(), host);
    return member != null ? member : findByHost(group.getCandidatesList(), host);
  }

  public static @Nullable CompleteLearner findCompleteLearner(Group group, long replicaId) {
    for (CompleteLearner learner : group.getCompleteLearnersList()) {
      if (learner.getReplicaId() == replicaId) {
        return learner;
      }
    }
    return null;
  }

  /** Returns the number of members and of complete learners that have not expired. */
  public static long countCompleteCopies(Group group) {
    return group.getView().getMembersCount()
        + group.getCompleteLearnersList().stream().filter(learner -> !learner.getExpired()).count();
  }

  /** Returns the members of {@code group}, followed by its complete learners. */
  public static List<Member> listHolders(Group group) {
    List<Member> holders = new ArrayList<>(group.getView().getMembersList());
    for (Member candidate : group.getCandidatesList()) {
      if (findCompleteLearner(group, candidate.getReplicaId()) != null) {
        holders.add(candidate);
      }
    }
    return holders;
  }

  /**
   * Returns the last checkpoint height that the member or complete learner {@code replicaId} has
   * reported.
   */
  public static long getReportedHeight(Group group, long replicaId) {
    if (findCompleteLearner(group, replicaId) instanceof CompleteLearner learner) {
      return learner.getReportedHeight();
    }
    List<Member> members = group.getView().getMembersList();
    return group.getReportedHeights(members.indexOf(findByReplicaId(members, replicaId)));
  }

  /**
   * Returns the newest listed checkpoint below every disputed or unconfirmed one. A new copy starts
   * there.
   */
  public static Checkpoint getLastUndisputed(Group group) {
    return group.getCheckpointsList().reversed().stream()
        .filter(
            item ->
                group.getDisputedHeightsCount() == 0
                    || item.getHeight() < group.getDisputedHeights(0))
        .filter(
            item ->
                group.getFirstUnconfirmedHeight() == 0
                    || item.getHeight() < group.getFirstUnconfirmedHeight())
        .findFirst()
        .orElse(group.getCheckpoints(0));
  }

  public static Checkpoint getSettledCheckpoint(Group group) {
    return group.getCheckpointsList().reversed().stream()
        .filter(item -> item.getHeight() <= group.getSettledHeight())
        .findFirst()
        .orElse(group.getCheckpoints(0));
  }

  /** Returns the learners of {@code shard} in the global state of a certified state. */
  public static ShardLearners getLearners(GlobalState globalState, int shard) {
    return shard < globalState.getLearnersCount()
        ? globalState.getLearners(shard)
        : ShardLearners.getDefaultInstance();
  }

  /** Returns the objects that the shard has under {@code view}. */
  public static ObjectSet getObjects(View view) {
    return ObjectSet.decodeRanges(view.getShard(), view.getObjectRangesList());
  }
}
