package io.cordon.cluster;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.TallyRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One object's batches that have votes but no quorum. */
final class VoteTallies {
  /** A member's next vote displaces its oldest, so it can crowd out only its own votes. */
  static final int MAX_OPEN_VOTES = 64;

  /** The expiry is part of the key, so a member that misstates it cannot spoil a tally. */
  record Key(ByteString batchDigest, long expiryMs) {}

  private final LinkedHashMap<Key, Long> voterMasks = new LinkedHashMap<>();
  private final List<Replica> members;

  /** {@code members} is the group's live list. */
  VoteTallies(List<Replica> members, List<TallyRecord> records) {
    this.members = members;
    for (TallyRecord record : records) {
      voterMasks.put(
          new Key(record.getBatchDigest(), record.getExpiryLogTimeMs()), record.getVoterMask());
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
    for (Replica member : members) {
      if ((voterMask & ~earlierMask & member.voterMask) != 0) {
        if (member.openVoteCount >= MAX_OPEN_VOTES) {
          removeVotes(member, 1);
        }
        member.openVoteCount++;
      }
    }
    voterMasks.put(key, earlierMask | voterMask);
  }

  /** Returns the voter mask of the removed tally, or 0 if there was none. */
  long removeTally(Key key) {
    Long voterMask = voterMasks.remove(key);
    if (voterMask == null) {
      return 0;
    }
    adjustOpenVotes(voterMask, -1);
    return voterMask;
  }

  /** Removes the oldest {@code voteCount} votes of {@code voter}. */
  void removeVotes(Replica voter, int voteCount) {
    int remainingCount = voter.openVoteCount - voteCount;
    Iterator<Map.Entry<Key, Long>> tallies = voterMasks.entrySet().iterator();
    while (voter.openVoteCount > remainingCount) {
      Map.Entry<Key, Long> tally = tallies.next();
      long voterMask = tally.getValue();
      if ((voterMask & voter.voterMask) != 0) {
        voter.openVoteCount--;
        if (voterMask == voter.voterMask) {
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
        tallies.remove();
      }
    }
  }

  private void adjustOpenVotes(long voterMask, int increment) {
    for (Replica member : members) {
      if ((voterMask & member.voterMask) != 0) {
        member.openVoteCount += increment;
      }
    }
  }
}
