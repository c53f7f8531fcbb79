package io.cordon.cluster.state;

import static io.cordon.cluster.state.DigestTable.NO_ROW;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Vote;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's batches that have votes and are not ordered.
 *
 * <p>A tally stays while one of its voters <em>holds</em> it, and keeps all its votes until then. A
 * member holds its latest tallies only, which bounds the state. Those of its own batches have a
 * separate limit, so other proposers cannot evict them, and no voter can withdraw a vote from them.
 *
 * <p>Storage votes can precede the first member's vote. Each domain keeps its latest of those.
 */
public final class VoteTallies {
  /** For each member, once for its own batches and once for those of others. */
  public static final int MAX_HELD_TALLIES = 32;

  /** For each learner, the tallies of its own batches. */
  public static final int MAX_LEARNER_TALLIES = Limits.MAX_UNORDERED_LEARNER_BATCHES + 2;

  /** For each domain, the storage votes in tallies that nobody holds. */
  public static final int MAX_EARLY_STORAGE_VOTES = 4;

  /** Expiry and size are part of the key, so a member that misstates one cannot spoil a tally. */
  public record Key(PackedDigest batchDigest, long expiryMs, int batchKib) {
    public Key(Vote vote) {
      this(
          PackedDigest.fromByteString(vote.getBatchDigest()),
          vote.getExpiryMs(),
          vote.getBatchKib());
    }
  }

  /** The voters of a batch, and the commit that had its first vote. */
  public record Tally(long voterMask, long firstCommitIndex) {}

  // The fields of a row.
  private static final int EXPIRY_MS = 0;
  private static final int BATCH_KIB = 1;
  private static final int VOTER_MASK = 2;
  private static final int FIRST_COMMIT_INDEX = 3;

  /** If not 0, the batch has its quorum and waits for further votes until this commit. */
  private static final int DUE_COMMIT_INDEX = 4;

  // The voters that hold the tally: as another member's batch, and as their own.
  private static final int HOLDER_MASK = 5;
  private static final int PROPOSER_MASK = 6;
  private static final int FIELD_COUNT = 7;

  /** The first word of the set of domains with a storage vote, which is encoded separately. */
  private static final int STORAGE_MASK = FIELD_COUNT;

  private static final int MIN_DOMAIN_WORDS = Limits.MAX_DOMAINS / Long.SIZE;

  private static final Comparator<Key> SMALLEST_FIRST =
      Comparator.comparingInt(Key::batchKib)
          .thenComparingLong(Key::expiryMs)
          .thenComparing(
              key -> key.batchDigest().toByteString(),
              ByteString.unsignedLexicographicalComparator());

  private DigestTable rows;

  /** The length of each set of domains. Removed domains keep their indexes, so it can grow. */
  private int domainWords;

  /** The number of tallies that each voter bit holds, in each of the two masks. */
  private final byte[] heldCounts = new byte[2 * Long.SIZE];

  /** No row is due after this commit. */
  private long lastDueCommitIndex;

  public VoteTallies(GroupRecord record) {
    domainWords = MIN_DOMAIN_WORDS + record.getExtraDomainWords();
    rows = DigestTable.decodeRows(record.getTallies(), FIELD_COUNT, FIELD_COUNT + 2 * domainWords);
    decodeDomains(STORAGE_MASK, record.getStorageVoteMasksList());
    decodeDomains(getLearnerProposerField(), record.getLearnerProposerMasksList());
    for (int row = 0; row < rows.getRowCount(); row++) {
      lastDueCommitIndex = Math.max(lastDueCommitIndex, rows.getField(row, DUE_COMMIT_INDEX));
      adjustCounts(HOLDER_MASK, rows.getField(row, HOLDER_MASK), 1);
      adjustCounts(PROPOSER_MASK, rows.getField(row, PROPOSER_MASK), 1);
    }
  }

  public void addToRecord(GroupRecord.Builder record) {
    record
        .setTallies(rows.encodeRows(FIELD_COUNT))
        .setExtraDomainWords(domainWords - MIN_DOMAIN_WORDS)
        .addAllStorageVoteMasks(encodeDomains(STORAGE_MASK))
        .addAllLearnerProposerMasks(encodeDomains(getLearnerProposerField()));
  }

  /** Returns the first word of the set of domains whose learner holds the tally as its own. */
  private int getLearnerProposerField() {
    return STORAGE_MASK + domainWords;
  }

  private void ensureDomainWords(int wordCount) {
    for (; domainWords < wordCount; domainWords++) {
      rows =
          rows.insertField(getLearnerProposerField() + domainWords)
              .insertField(getLearnerProposerField());
    }
  }

  private void decodeDomains(int firstField, List<Long> masks) {
    for (int index = 0; index < masks.size(); index++) {
      rows.setField(index / domainWords, firstField + index % domainWords, masks.get(index));
    }
  }

  private List<Long> encodeDomains(int firstField) {
    List<Long> masks = new ArrayList<>();
    for (int index = 0; index < rows.getRowCount() * domainWords; index++) {
      masks.add(rows.getField(index / domainWords, firstField + index % domainWords));
    }
    while (!masks.isEmpty() && masks.getLast() == 0) {
      masks.removeLast();
    }
    return masks;
  }

  public int getTallyCount() {
    return rows.getRowCount();
  }

  public @Nullable Tally findTally(Key key) {
    int row = findRow(key);
    return row == NO_ROW || hasNoHolder(row)
        ? null
        : new Tally(rows.getField(row, VOTER_MASK), rows.getField(row, FIRST_COMMIT_INDEX));
  }

  public long getVoterMask(Key key) {
    return getField(key, VOTER_MASK);
  }

  /** {@code proposerMask} has those of the voters that say that they proposed the batch. */
  public void addVotes(Key key, long voterMask, long proposerMask, long commitIndex) {
    int row = findOrAddRow(key);
    if (hasNoHolder(row)) {
      rows.setField(row, FIRST_COMMIT_INDEX, commitIndex);
    }
    long newVoterMask = voterMask & ~rows.getField(row, VOTER_MASK);
    rows.setBits(row, VOTER_MASK, voterMask);
    row = addHolders(row, HOLDER_MASK, newVoterMask & ~proposerMask);
    addHolders(row, PROPOSER_MASK, newVoterMask & proposerMask);
  }

  /**
   * Counts the statements of learners or endorsers in {@code domains} that they store the batch.
   */
  public void addStorageVotes(Key key, BitSet domains) {
    int row = findOrAddRow(key);
    long[] words = domains.toLongArray();
    ensureDomainWords(words.length);
    for (int index = 0; index < words.length; index++) {
      rows.setBits(row, STORAGE_MASK + index, words[index]);
    }
    if (hasNoHolder(row)) {
      domains.stream()
          .forEach(
              domain ->
                  releaseOldest(STORAGE_MASK, domain, this::hasNoHolder, MAX_EARLY_STORAGE_VOTES));
    }
  }

  /**
   * Makes the learner of {@code domain} hold the tally, so that witnesses can see which members
   * have not voted.
   */
  public void addLearnerProposer(Key key, int domain, long commitIndex) {
    ensureDomainWords(domain / Long.SIZE + 1);
    int row = findOrAddRow(key);
    if (hasNoHolder(row)) {
      rows.setField(row, FIRST_COMMIT_INDEX, commitIndex);
    }
    rows.setBits(row, getLearnerProposerField() + domain / Long.SIZE, 1L << domain);
    releaseOldest(getLearnerProposerField(), domain, _ -> true, MAX_LEARNER_TALLIES);
  }

  /** Removes the votes of a domain whose copy is retired, because it may delete their batches. */
  public void removeStorageVotes(int domain) {
    ensureDomainWords(domain / Long.SIZE + 1);
    for (int row = rows.getRowCount() - 1; row >= 0; row--) {
      boolean wasHeld = !hasNoHolder(row);
      rows.clearBits(row, STORAGE_MASK + domain / Long.SIZE, 1L << domain);
      rows.clearBits(row, getLearnerProposerField() + domain / Long.SIZE, 1L << domain);
      removeIfReleased(row, wasHeld);
    }
  }

  /**
   * Keeps {@code domain} in the set at {@code firstField} of only the newest {@code maxCount}
   * matching rows.
   */
  private void releaseOldest(int firstField, int domain, IntPredicate rowFilter, int maxCount) {
    int field = firstField + domain / Long.SIZE;
    int count = 0;
    for (int row = rows.getRowCount() - 1; row >= 0; row--) {
      if ((rows.getField(row, field) & (1L << domain)) != 0
          && rowFilter.test(row)
          && ++count > maxCount) {
        boolean wasHeld = !hasNoHolder(row);
        rows.clearBits(row, field, 1L << domain);
        removeIfReleased(row, wasHeld);
        return;
      }
    }
  }

  private void removeIfReleased(int row, boolean wasHeld) {
    if (hasNoHolder(row) && (wasHeld || readStorageDomains(row).isEmpty())) {
      rows.removeRow(row);
    }
  }

  /** Returns a new set of the domains that have a storage vote in the tally. */
  public BitSet collectStorageDomains(Key key) {
    int row = findRow(key);
    return row == NO_ROW ? new BitSet() : readStorageDomains(row);
  }

  /** Returns whether the tally's wait for further votes has begun and is over. */
  public boolean isWaitOver(Key key, long commitIndex) {
    long dueCommitIndex = getField(key, DUE_COMMIT_INDEX);
    return dueCommitIndex != 0 && commitIndex >= dueCommitIndex;
  }

  /** Makes an existing tally wait until {@code dueCommitIndex}, unless it is waiting already. */
  public void startWait(Key key, long commitIndex, long dueCommitIndex) {
    int row = findRow(key);
    if (row != NO_ROW && rows.getField(row, DUE_COMMIT_INDEX) <= commitIndex) {
      rows.setField(row, DUE_COMMIT_INDEX, dueCommitIndex);
      lastDueCommitIndex = Math.max(lastDueCommitIndex, dueCommitIndex);
    }
  }

  /**
   * Returns the tallies whose wait ends at {@code commitIndex}. The smallest come first, so that a
   * throttle delays those who pump data.
   */
  public List<Key> listDueTallies(long commitIndex) {
    if (commitIndex > lastDueCommitIndex) {
      return List.of();
    }
    List<Key> keys = new ArrayList<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (rows.getField(row, DUE_COMMIT_INDEX) == commitIndex) {
        keys.add(
            new Key(
                rows.getDigest(row),
                rows.getField(row, EXPIRY_MS),
                (int) rows.getField(row, BATCH_KIB)));
      }
    }
    keys.sort(SMALLEST_FIRST);
    return List.copyOf(keys);
  }

  public void removeTally(Key key) {
    int row = findRow(key);
    if (row != NO_ROW) {
      removeRow(row);
    }
  }

  /** Removes the votes of a member that leaves. */
  public void removeVoter(long voterMask) {
    for (int row = rows.getRowCount() - 1; row >= 0; row--) {
      boolean hasVoter = rows.getField(row, VOTER_MASK) != 0;
      rows.clearBits(row, VOTER_MASK, voterMask);
      removeHolders(row, HOLDER_MASK, voterMask);
      removeHolders(row, PROPOSER_MASK, voterMask);
      if (hasVoter && hasNoHolder(row)) {
        rows.removeRow(row);
      }
    }
  }

  /** Removes the oldest tallies as far as they have expired. A later one can outlast its expiry. */
  public void removeExpired(long logTimeMs) {
    while (rows.getRowCount() > 0 && rows.getField(0, EXPIRY_MS) < logTimeMs) {
      removeRow(0);
    }
  }

  private BitSet readStorageDomains(int row) {
    long[] words = new long[domainWords];
    Arrays.setAll(words, index -> rows.getField(row, STORAGE_MASK + index));
    return BitSet.valueOf(words);
  }

  private int findOrAddRow(Key key) {
    int row = findRow(key);
    if (row == NO_ROW) {
      row = rows.addRow(key.batchDigest());
      rows.setField(row, EXPIRY_MS, key.expiryMs());
      rows.setField(row, BATCH_KIB, key.batchKib());
    }
    return row;
  }

  private int findRow(Key key) {
    int row = rows.getRowCount();
    do {
      row = rows.findLastRow(key.batchDigest(), row);
    } while (row != NO_ROW
        && (rows.getField(row, EXPIRY_MS) != key.expiryMs()
            || rows.getField(row, BATCH_KIB) != key.batchKib()));
    return row;
  }

  /** Returns 0 if {@code key} has no tally. */
  private long getField(Key key, int field) {
    int row = findRow(key);
    return row == NO_ROW ? 0 : rows.getField(row, field);
  }

  private void removeRow(int row) {
    removeHolders(row, HOLDER_MASK, ~0L);
    removeHolders(row, PROPOSER_MASK, ~0L);
    rows.removeRow(row);
  }

  private boolean hasNoHolder(int row) {
    long mask = rows.getField(row, HOLDER_MASK) | rows.getField(row, PROPOSER_MASK);
    for (int index = 0; index < domainWords; index++) {
      mask |= rows.getField(row, getLearnerProposerField() + index);
    }
    return mask == 0;
  }

  /** A voter at its limit releases its oldest tally. Returns the new index of {@code row}. */
  private int addHolders(int row, int maskField, long voterMask) {
    int currentRow = row;
    for (long mask = voterMask; mask != 0; mask &= mask - 1) {
      if (heldCounts[getCountIndex(maskField, mask)] == MAX_HELD_TALLIES) {
        int oldestRow = 0;
        while ((rows.getField(oldestRow, maskField) & Long.lowestOneBit(mask)) == 0) {
          oldestRow++;
        }
        removeHolders(oldestRow, maskField, Long.lowestOneBit(mask));
        if (hasNoHolder(oldestRow)) {
          rows.removeRow(oldestRow);
          currentRow -= oldestRow < currentRow ? 1 : 0;
        }
      }
    }
    rows.setBits(currentRow, maskField, voterMask);
    adjustCounts(maskField, voterMask, 1);
    return currentRow;
  }

  private void removeHolders(int row, int maskField, long voterMask) {
    adjustCounts(maskField, rows.getField(row, maskField) & voterMask, -1);
    rows.clearBits(row, maskField, voterMask);
  }

  private void adjustCounts(int maskField, long voterMask, int increment) {
    for (long mask = voterMask; mask != 0; mask &= mask - 1) {
      heldCounts[getCountIndex(maskField, mask)] += (byte) increment;
    }
  }

  /** Returns the index in {@link #heldCounts} for the lowest bit of {@code voterMask}. */
  private static int getCountIndex(int maskField, long voterMask) {
    return 2 * Long.numberOfTrailingZeros(voterMask) + maskField - HOLDER_MASK;
  }
}
