package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.TallyRecord;
import io.cordon.cluster.proto.TallyRecordOrBuilder;
import io.cordon.protocol.proto.Vote;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One object's batches that have votes and are not ordered.
 *
 * <p>A tally stays while one of its voters <em>holds</em> it, and keeps all its votes until then. A
 * member holds its latest tallies only, which bounds the state. Those of its own batches have a
 * separate limit, so other proposers cannot evict them, and no voter can withdraw a vote from them.
 */
public final class VoteTallies {
  /** For each member, once for its own batches and once for those of others. */
  public static final int MAX_HELD_TALLIES = 32;

  /** Expiry and size are part of the key, so a member that misstates one cannot spoil a tally. */
  public record Key(ByteString batchDigest, long expiryMs, int batchKib) {
    public Key(Vote vote) {
      this(vote.getBatchDigest(), vote.getExpiryMs(), vote.getBatchKib());
    }
  }

  private static final Comparator<Key> SMALLEST_FIRST =
      Comparator.comparingInt(Key::batchKib)
          .thenComparingLong(Key::expiryMs)
          .thenComparing(Key::batchDigest, ByteString.unsignedLexicographicalComparator());

  private final LinkedHashMap<Key, TallyRecord.Builder> tallies = new LinkedHashMap<>();
  private final Holds voterHolds =
      new Holds(TallyRecord.Builder::getHolderMask, TallyRecord.Builder::setHolderMask);
  private final Holds proposerHolds =
      new Holds(TallyRecord.Builder::getProposerMask, TallyRecord.Builder::setProposerMask);

  private final Set<Key> waitingKeys = new HashSet<>();

  VoteTallies(List<TallyRecord> records) {
    for (TallyRecord record : records) {
      Key key = new Key(record.getBatchDigest(), record.getExpiryLogTimeMs(), record.getBatchKib());
      tallies.put(key, record.toBuilder());
      if (record.getDueCommitIndex() != 0) {
        waitingKeys.add(key);
      }
      voterHolds.adjustCounts(record.getHolderMask(), 1);
      proposerHolds.adjustCounts(record.getProposerMask(), 1);
    }
  }

  List<TallyRecord> toRecords() {
    return tallies.values().stream().map(TallyRecord.Builder::build).toList();
  }

  int getTallyCount() {
    return tallies.size();
  }

  public @Nullable TallyRecordOrBuilder findTally(Key key) {
    return tallies.get(key);
  }

  public long getVoterMask(Key key) {
    return tallies.get(key) instanceof TallyRecord.Builder tally ? tally.getVoterMask() : 0;
  }

  /** {@code proposerMask} has those of the voters that say that they proposed the batch. */
  public void addVotes(Key key, long voterMask, long proposerMask, long commitIndex) {
    TallyRecord.Builder tally =
        tallies.computeIfAbsent(
            key,
            _ ->
                TallyRecord.newBuilder()
                    .setBatchDigest(key.batchDigest())
                    .setExpiryLogTimeMs(key.expiryMs())
                    .setBatchKib(key.batchKib())
                    .setFirstCommitIndex(commitIndex));
    long newVoterMask = voterMask & ~tally.getVoterMask();
    tally.setVoterMask(tally.getVoterMask() | voterMask);
    voterHolds.addHolders(tally, newVoterMask & ~proposerMask);
    proposerHolds.addHolders(tally, newVoterMask & proposerMask);
  }

  /** Returns whether the tally's wait for further votes has begun and is over. */
  public boolean isWaitOver(Key key, long commitIndex) {
    return tallies.get(key) instanceof TallyRecord.Builder tally
        && tally.getDueCommitIndex() != 0
        && commitIndex >= tally.getDueCommitIndex();
  }

  /** Makes an existing tally wait until {@code dueCommitIndex}, unless it is waiting already. */
  public void startWait(Key key, long commitIndex, long dueCommitIndex) {
    if (tallies.get(key) instanceof TallyRecord.Builder tally
        && tally.getDueCommitIndex() <= commitIndex) {
      tally.setDueCommitIndex(dueCommitIndex);
      waitingKeys.add(key);
    }
  }

  /**
   * Returns the tallies whose wait ends at {@code commitIndex}. The smallest come first, so that a
   * throttle delays those who pump data.
   */
  public List<Key> listDueTallies(long commitIndex) {
    waitingKeys.removeIf(key -> getDueCommitIndex(key) < commitIndex);
    return waitingKeys.isEmpty()
        ? List.of()
        : waitingKeys.stream()
            .filter(key -> getDueCommitIndex(key) == commitIndex)
            .sorted(SMALLEST_FIRST)
            .toList();
  }

  /** Returns the voter mask of the removed tally, or 0 if there was none. */
  public long removeTally(Key key) {
    if (!(tallies.remove(key) instanceof TallyRecord.Builder tally)) {
      return 0;
    }
    removeHolders(tally, ~0L);
    return tally.getVoterMask();
  }

  /** Removes the votes of a member that leaves. */
  public void removeVoter(long voterMask) {
    for (TallyRecord.Builder tally : tallies.values()) {
      tally.setVoterMask(tally.getVoterMask() & ~voterMask);
      removeHolders(tally, voterMask);
    }
    tallies.values().removeIf(VoteTallies::hasNoHolder);
  }

  /** Removes the oldest tallies as far as they have expired. A later one can outlast its expiry. */
  public void removeExpired(long logTimeMs) {
    while (!tallies.isEmpty() && tallies.firstEntry().getKey().expiryMs() < logTimeMs) {
      removeTally(tallies.firstEntry().getKey());
    }
  }

  private long getDueCommitIndex(Key key) {
    return tallies.get(key) instanceof TallyRecord.Builder tally ? tally.getDueCommitIndex() : 0;
  }

  private void removeHolders(TallyRecord.Builder tally, long voterMask) {
    voterHolds.removeHolders(tally, voterMask);
    proposerHolds.removeHolders(tally, voterMask);
  }

  private static boolean hasNoHolder(TallyRecord.Builder tally) {
    return (tally.getHolderMask() | tally.getProposerMask()) == 0;
  }

  /** One of the two masks of holders, with the number of tallies that each voter bit is set in. */
  private final class Holds {
    private final ToLongFunction<TallyRecord.Builder> getMask;
    private final ObjLongConsumer<TallyRecord.Builder> setMask;
    private final int[] tallyCounts = new int[Long.SIZE];

    Holds(
        ToLongFunction<TallyRecord.Builder> getMask, ObjLongConsumer<TallyRecord.Builder> setMask) {
      this.getMask = getMask;
      this.setMask = setMask;
    }

    void addHolders(TallyRecord.Builder tally, long voterMask) {
      for (long mask = voterMask; mask != 0; mask &= mask - 1) {
        if (tallyCounts[Long.numberOfTrailingZeros(mask)] == MAX_HELD_TALLIES) {
          releaseOldest(Long.lowestOneBit(mask));
        }
      }
      setMask.accept(tally, getMask.applyAsLong(tally) | voterMask);
      adjustCounts(voterMask, 1);
    }

    void removeHolders(TallyRecord.Builder tally, long voterMask) {
      adjustCounts(getMask.applyAsLong(tally) & voterMask, -1);
      setMask.accept(tally, getMask.applyAsLong(tally) & ~voterMask);
    }

    void adjustCounts(long voterMask, int increment) {
      for (long mask = voterMask; mask != 0; mask &= mask - 1) {
        tallyCounts[Long.numberOfTrailingZeros(mask)] += increment;
      }
    }

    private void releaseOldest(long voterMask) {
      Iterator<TallyRecord.Builder> iterator = tallies.values().iterator();
      TallyRecord.Builder tally = iterator.next();
      while ((getMask.applyAsLong(tally) & voterMask) == 0) {
        tally = iterator.next();
      }
      removeHolders(tally, voterMask);
      if (hasNoHolder(tally)) {
        iterator.remove();
      }
    }
  }
}
