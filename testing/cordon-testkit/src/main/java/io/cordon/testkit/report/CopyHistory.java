package io.cordon.testkit.report;

import io.cordon.protocol.Copies;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.LearnerChange;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Replays the number of complete copies of each shard: its members and complete learners. */
final class CopyHistory {
  /** A learner that was complete from {@code startMs} until it expired or was cancelled. */
  record LostCopy(Member learner, long startMs, long endMs) {}

  private final Parameters parameters;
  private final Map<Integer, View> views = new HashMap<>();

  /** By shard and replica id, the log time since which a learner is complete. */
  private final Map<Integer, Map<Long, Long>> completionTimesMs = new HashMap<>();

  private final List<LostCopy> lostCopies = new ArrayList<>();

  /** The log times of the commits with records after which every shard had its copy count. */
  private final NavigableSet<Long> restoredTimesMs = new TreeSet<>();

  private Roster roster;

  CopyHistory(Genesis genesis, List<ManagementRecord> records) {
    parameters = genesis.getParameters();
    roster = new Roster(genesis.getMembership());
    for (int index = 0; index < records.size(); index++) {
      ManagementRecord record = records.get(index);
      applyRecord(record);
      boolean endsCommit =
          index + 1 == records.size()
              || records.get(index + 1).getCommitIndex() != record.getCommitIndex();
      if (endsCommit && views.values().stream().allMatch(this::hasAllCopies)) {
        restoredTimesMs.add(record.getLogTimeMs());
      }
    }
  }

  List<LostCopy> getLostCopies() {
    return lostCopies;
  }

  /**
   * Returns the first log time from {@code recordTimeMs}, the time of a record, at which every
   * shard had its copy count, or null.
   */
  @Nullable Long findRestoredTimeMs(long recordTimeMs) {
    return restoredTimesMs.ceiling(recordTimeMs);
  }

  private void applyRecord(ManagementRecord record) {
    long timeMs = record.getLogTimeMs();
    switch (record.getEventCase()) {
      case MEMBERSHIP_CHANGE -> roster = new Roster(record.getMembershipChange().getMembership());
      case VIEW_CHANGE -> {
        View view = record.getViewChange().getView();
        views.put(view.getShard(), view);
        for (Member member : view.getMembersList()) {
          getCompletionTimesMs(view.getShard()).remove(member.getReplicaId());
        }
      }
      case CANDIDATE_CHANGE -> {
        if (record.getCandidateChange().getCancelled()) {
          removeLearner(
              record.getCandidateChange().getShard(),
              record.getCandidateChange().getCandidate(),
              timeMs);
        }
      }
      case LEARNER_CHANGE -> {
        LearnerChange change = record.getLearnerChange();
        if (change.getComplete()) {
          getCompletionTimesMs(change.getShard()).put(change.getLearner().getReplicaId(), timeMs);
        } else {
          removeLearner(change.getShard(), change.getLearner(), timeMs);
        }
      }
      default -> {}
    }
  }

  private void removeLearner(int shard, Member learner, long timeMs) {
    if (getCompletionTimesMs(shard).remove(learner.getReplicaId()) instanceof Long startMs) {
      lostCopies.add(new LostCopy(learner, startMs, timeMs));
    }
  }

  private boolean hasAllCopies(View view) {
    return view.getMembersCount() + getCompletionTimesMs(view.getShard()).size()
        >= Copies.getCopyCount(parameters, roster, view.getReplicaCount());
  }

  private Map<Long, Long> getCompletionTimesMs(int shard) {
    return completionTimesMs.computeIfAbsent(shard, _ -> new HashMap<>());
  }
}
