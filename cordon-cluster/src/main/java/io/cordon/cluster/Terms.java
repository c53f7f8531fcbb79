package io.cordon.cluster;

import io.cordon.cluster.proto.TermRecord;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ChainPosition;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Term;
import io.cordon.protocol.proto.TermItem;
import io.cordon.protocol.proto.TermPhase;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The log's part of group-local ordering: it changes primaries and views, and records checkpoints.
 *
 * <p>A term is open, then closing, then closed. It starts closing when a member is removed, a
 * candidate is ready, or more than n - q members have reported. It is closed when the reports give
 * a head. Candidates join only then, and the next term opens as soon as the view has a quorum. A
 * term whose view has lost more than n - q members for ever is never closed.
 */
final class Terms {
  private static final int MAX_CHECKPOINTS_PER_MEMBER = 8;

  private final ClusterState state;
  private final Ordering ordering;
  private final Suspicion suspicion;

  Terms(ClusterState state, Ordering ordering, Suspicion suspicion) {
    this.state = state;
    this.ordering = ordering;
    this.suspicion = suspicion;
  }

  /** Starts closing the term, and returns whether the group can take a new member now. */
  static boolean requestClose(ClusterState state, GroupState group) {
    Term.Builder term = group.term.getTermBuilder();
    if (term.getPhase() == TermPhase.TERM_PHASE_OPEN) {
      term.setPhase(TermPhase.TERM_PHASE_CLOSING);
      state.changes.markGroupChanged(group);
    }
    return term.getPhase() == TermPhase.TERM_PHASE_CLOSED;
  }

  /** A member of the term can report even after its removal from the group. */
  void applyItem(DomainBlock block, TermItem item) {
    GroupState group = state.findGroupOfReplica(item.getReplicaId());
    if (group == null) {
      return;
    }
    Term term = group.term.getTerm();
    Member sender = Views.findByReplicaId(term.getView().getMembersList(), item.getReplicaId());
    if (sender == null
        || sender.getDomain() != block.domain()
        || item.getTerm() != term.getNumber()) {
      return;
    }
    if (group.findMember(item.getReplicaId()) instanceof MemberState member) {
      suspicion.recordReplicaHeard(block, group, member);
    }
    if (item.hasCheckpoint() && term.getPhase() == TermPhase.TERM_PHASE_OPEN) {
      applyCheckpoint(group, item);
    } else if (item.hasReport()
        && term.getPhase() != TermPhase.TERM_PHASE_CLOSED
        && HandOver.isWellFormed(item.getReport())) {
      applyReport(group, item);
    }
  }

  /** Runs after the views of a commit are published. */
  void advanceTerm(GroupState group) {
    Term previous = group.term.getTerm();
    View view = group.getView();
    if (previous.getPhase() != TermPhase.TERM_PHASE_CLOSED) {
      if (previous.getView().getNumber() != view.getNumber()) {
        requestClose(state, group);
      }
    } else if (group.hasQuorum()) {
      int primaryHost = selectPrimary(group.term, view).getHost();
      group
          .term
          .clear()
          .getTermBuilder()
          .setNumber(previous.getNumber() + 1)
          .setPhase(TermPhase.TERM_PHASE_OPEN)
          .setView(view)
          .setPrimaryHost(primaryHost)
          .setStartTimeMs(state.getLogTimeMs());
      state.changes.markGroupChanged(group);
    }
  }

  private void applyCheckpoint(GroupState group, TermItem item) {
    ChainPosition position = item.getCheckpoint();
    List<TermItem> items = new ArrayList<>(group.term.getCheckpointsList());
    if (position.getHeight() <= group.chain.getHeight()
        || position.getOrderHash().size() != Digests.DIGEST_BYTES
        || items.stream()
            .anyMatch(
                other ->
                    other.getReplicaId() == item.getReplicaId()
                        && other.getCheckpoint().getHeight() == position.getHeight())) {
      return;
    }
    List<TermItem> ownItems =
        items.stream().filter(other -> other.getReplicaId() == item.getReplicaId()).toList();
    if (ownItems.size() == MAX_CHECKPOINTS_PER_MEMBER) {
      items.remove(ownItems.getFirst());
    }
    items.add(item);
    if (items.stream().filter(other -> other.getCheckpoint().equals(position)).count()
            >= group.getQuorum()
        && Ordering.hasRoomForCheckpoint(group)) {
      items.removeIf(other -> other.getCheckpoint().getHeight() <= position.getHeight());
      moveHead(group, position);
      ordering.startCheckpoint(group);
    }
    group.term.clearCheckpoints().addAllCheckpoints(items);
  }

  private void applyReport(GroupState group, TermItem item) {
    List<TermItem> items = new ArrayList<>(group.term.getReportsList());
    items.removeIf(other -> other.getReplicaId() == item.getReplicaId());
    items.add(item);
    group.term.clearReports().addAllReports(items);
    Term term = group.term.getTerm();
    int replicaCount = term.getView().getReplicaCount();
    int quorum = Views.getQuorum(term.getView());
    if (term.getPhase() == TermPhase.TERM_PHASE_OPEN && items.size() > replicaCount - quorum) {
      group.term.setPrimaryFailed(true);
      requestClose(state, group);
    }
    if (HandOver.selectHead(items.stream().map(TermItem::getReport).toList(), replicaCount, quorum)
        instanceof ChainPosition head) {
      if (head.getHeight() > group.chain.getHeight()) {
        moveHead(group, head);
      }
      group.term.getTermBuilder().setPhase(TermPhase.TERM_PHASE_CLOSED);
      state.changes.markGroupChanged(group);
      state.changes.placementRequired = true;
    }
  }

  private void moveHead(GroupState group, ChainPosition head) {
    group.chain.moveHead(head, state.configs.getCurrent().getVersion());
    state.changes.markGroupChanged(group);
  }

  /**
   * Keeps a primary that has not failed. Otherwise takes the next member that has reported, in the
   * order in which clients choose a proposer, so that most batches start at the primary.
   */
  private static Member selectPrimary(TermRecord.Builder record, View view) {
    List<Member> ranked = new ArrayList<>(Views.rankMembers(view));
    Member previous =
        record.getTerm().getNumber() == 0
            ? null
            : Views.findByHost(ranked, record.getTerm().getPrimaryHost());
    if (previous != null) {
      if (!record.getPrimaryFailed()) {
        return previous;
      }
      Collections.rotate(ranked, -1 - ranked.indexOf(previous));
    }
    return ranked.stream()
        .filter(
            member ->
                record.getReportsList().stream()
                    .anyMatch(item -> item.getReplicaId() == member.getReplicaId()))
        .findFirst()
        .orElseGet(ranked::getFirst);
  }
}
