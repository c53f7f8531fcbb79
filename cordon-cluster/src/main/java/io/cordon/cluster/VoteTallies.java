package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.TallyRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One object's batches that have votes and are not ordered. */
final class VoteTallies {
  /** A member's next vote displaces its oldest, so it can evict only its own votes. */
  static final int MAX_OPEN_VOTES = 64;

  /** The expiry is part of the key, so a member that misstates it cannot invalidate a tally. */
  record Key(ByteString batchDigest, long expiryMs) {}

  private final LinkedHashMap<Key, Long> voterMasks = new LinkedHashMap<>();

  /** For each tally that has had its quorum and waits for further votes, the wait's last commit. */
  private final Map<Key, Long> dueCommits = new HashMap<>();

  private final List<MemberState> members;

  /** {@code members} is the group's live list. */
  VoteTallies(List<MemberState> members, List<TallyRecord> records) {
    this.members = members;
    for (TallyRecord record : records) {
      Key key = new Key(record.getBatchDigest(), record.getExpiryLogTimeMs());
      voterMasks.put(key, record.getVoterMask());
      if (record.getDueCommitIndex() != 0) {
        dueCommits.put(key, record.getDueCommitIndex());
      }
      adjustOpenVotes(record.getVoterMask(), 1);
    }
  }

  List<TallyRecord> toRecords() {
    List<TallyRecord> records = new ArrayList<>();
    voterMasks.forEach(
        (key, voterMask) ->
            records.add(
                TallyRecord.newBuilder()
                    .setBatchDigest(key.batchDigest())
                    .setExpiryLogTimeMs(key.expiryMs())
                    .setVoterMask(voterMask)
                    .setDueCommitIndex(dueCommits.getOrDefault(key, 0L))
                    .build()));
    return records;
  }

  int getTallyCount() {
    return voterMasks.size();
  }

  long getVoterMask(Key key) {
    return voterMasks.getOrDefault(key, 0L);
  }

  void addVotes(Key key, long voterMask) {
    long earlierMask = getVoterMask(key);
    for (MemberState member : members) {
      if ((voterMask & ~earlierMask & member.voterMask) != 0) {
        if (member.openVoteCount == MAX_OPEN_VOTES) {
          removeVotes(member, 1);
        }
        member.openVoteCount++;
      }
    }
    voterMasks.put(key, earlierMask | voterMask);
  }

  /** Starts the tally's wait unless it has begun, and returns whether the wait continues. */
  boolean continueWait(Key key, long commitIndex, int waitCommitCount) {
    return commitIndex < dueCommits.computeIfAbsent(key, _ -> commitIndex + waitCommitCount);
  }

  /** Returns the tallies whose wait ends at {@code commitIndex}, oldest first. */
  List<Key> listDueTallies(long commitIndex) {
    return dueCommits.isEmpty()
        ? List.of()
        : voterMasks.keySet().stream()
            .filter(key -> dueCommits.getOrDefault(key, 0L) == commitIndex)
            .toList();
  }

  /** Returns the voter mask of the removed tally, or 0 if there was none. */
  long removeTally(Key key) {
    dueCommits.remove(key);
    Long voterMask = voterMasks.remove(key);
    if (voterMask == null) {
      return 0;
    }
    adjustOpenVotes(voterMask, -1);
    return voterMask;
  }

  /** Removes the oldest {@code voteCount} votes of {@code voter}. */
  void removeVotes(MemberState voter, int voteCount) {
    int remainingCount = voter.openVoteCount - voteCount;
    Iterator<Map.Entry<Key, Long>> tallies = voterMasks.entrySet().iterator();
    while (voter.openVoteCount > remainingCount) {
      Map.Entry<Key, Long> tally = tallies.next();
      long voterMask = tally.getValue();
      if ((voterMask & voter.voterMask) != 0) {
        voter.openVoteCount--;
        if (voterMask == voter.voterMask) {
          dueCommits.remove(tally.getKey());
          tallies.remove();
        } else {
          tally.setValue(voterMask & ~voter.voterMask);
        }
      }
    }
  }

  void removeExpired(long logTimeMs) {
    Iterator<Map.Entry<Key, Long>> tallies = voterMasks.entrySet().iterator();
    while (tallies.hasNext()) {
      Map.Entry<Key, Long> tally = tallies.next();
      if (tally.getKey().expiryMs() < logTimeMs) {
        adjustOpenVotes(tally.getValue(), -1);
        dueCommits.remove(tally.getKey());
        tallies.remove();
      }
    }
  }

  private void adjustOpenVotes(long voterMask, int increment) {
    for (MemberState member : members) {
      if ((voterMask & member.voterMask) != 0) {
        member.openVoteCount += increment;
      }
    }
  }
}
