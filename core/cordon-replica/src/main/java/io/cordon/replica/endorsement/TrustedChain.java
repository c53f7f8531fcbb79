package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.EndorserResults;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.replica.store.SignedResults;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What an endorser knows of one shard without trusting its group: the order and the certified
 * checkpoints from its own validator, and the headers that it has computed from those.
 */
final class TrustedChain {
  /** Twice the uncertified heights at which a shard stops ordering. */
  private static final int MAX_ENTRIES = 8192;

  private static final int RECENT_ENTRY_COUNT = 64;

  private final TreeMap<Long, OrderEntry> entries = new TreeMap<>();
  private final TreeMap<Long, ByteString> certifiedRoots = new TreeMap<>();
  private final TreeMap<Long, ResultHeader> headers = new TreeMap<>();
  private final List<OrderEntry> abandonments = new ArrayList<>();
  private long headHeight = -1;
  private long commitIndex;

  /**
   * Applies an update of the feed or, with {@code isComplete}, the answer to a query. Returns false
   * if entries before the former are missing. One of those could abandon an earlier height.
   */
  boolean applyUpdate(long updateCommitIndex, GroupUpdate update, boolean isComplete) {
    if (updateCommitIndex < commitIndex) {
      return true;
    }
    long previousHeight = update.getHead().getHeight() - update.getEntriesCount();
    if (previousHeight > headHeight) {
      if (!isComplete) {
        return false;
      }
      entries.clear();
      headers.clear();
    }
    for (OrderEntry entry : update.getEntriesList()) {
      if (entries.put(entry.getHeight(), entry) == null && entry.getAbandonedHeight() != 0) {
        abandonments.add(entry);
        headers.clear();
        certifiedRoots.clear();
      }
    }
    commitIndex = updateCommitIndex;
    headHeight = update.getHead().getHeight();
    if (update.getGroup().getCheckpointsCount() > 0) {
      replaceCheckpoints(update.getGroup().getCheckpointsList());
    }
    long firstHeight =
        Math.max(
            headHeight - MAX_ENTRIES, certifiedRoots.isEmpty() ? 0 : certifiedRoots.firstKey());
    entries.headMap(firstHeight).clear();
    headers.headMap(firstHeight).clear();
    abandonments.removeIf(entry -> entry.getHeight() < firstHeight);
    return true;
  }

  /** Returns -1 before the first answer to a query. */
  long getHeadHeight() {
    return headHeight;
  }

  /** Returns the commit up to which no unsettled entry is missing. */
  long getCommitIndex() {
    return commitIndex;
  }

  boolean isRecentlyOrdered(ByteString batchDigest) {
    return entries.tailMap(headHeight - RECENT_ENTRY_COUNT).values().stream()
        .anyMatch(entry -> entry.getBatchDigest().equals(batchDigest));
  }

  @Nullable OrderEntry findEntry(long height) {
    return entries.get(height);
  }

  @Nullable ResultHeader findHeader(long height) {
    return headers.get(height);
  }

  /** {@code attemptedHeight} is that of the latest execution, with or without a result. */
  EndorserResults createResults(long attemptedHeight, long lastExecutedHeight) {
    long height = certifiedRoots.isEmpty() ? 1 : certifiedRoots.lastKey() + 1;
    EndorserResults.Builder results = EndorserResults.newBuilder().setFirstHeight(height);
    for (; headers.get(height) instanceof ResultHeader header; height++) {
      results.addResultDigests(SignedResults.hashHeader(header));
    }
    if (height == attemptedHeight) {
      results.addResultDigests(ByteString.EMPTY);
    }
    return results.setLastExecutedHeight(lastExecutedHeight).build();
  }

  /** Returns the certified or computed state root at {@code height}, or null. */
  @Nullable ByteString findRoot(long height) {
    return headers.get(height) instanceof ResultHeader header
        ? header.getStateRoot()
        : certifiedRoots.get(height);
  }

  /** Returns the next height to execute in order to reach {@code height}, or 0 if there is none. */
  long findNextHeight(long height) {
    return 1
        + Math.max(
            Objects.requireNonNullElse(headers.lowerKey(height), -1L),
            Objects.requireNonNullElse(certifiedRoots.lowerKey(height), -1L));
  }

  /** Returns whether every root below {@code height} has been dropped. */
  boolean isUnreachable(long height) {
    return !certifiedRoots.isEmpty() && findNextHeight(height) == 0;
  }

  /** Keeps {@code header} unless its inputs have changed while it was computed. */
  boolean addHeader(ResultHeader header, boolean wasAbandoned, ByteString previousRoot) {
    long height = header.getHeight();
    boolean valid =
        entries.containsKey(height)
            && isAbandoned(height) == wasAbandoned
            && previousRoot.equals(findRoot(height - 1));
    if (valid) {
      headers.put(height, header);
    }
    return valid;
  }

  boolean isUncertifiedCheckpoint(long height) {
    return entries.get(height) instanceof OrderEntry entry
        && entry.getCheckpoint()
        && certifiedRoots.ceilingKey(height) == null;
  }

  /** Returns whether {@code height} executes as the empty batch. */
  boolean isAbandoned(long height) {
    return abandonments.stream()
        .anyMatch(
            entry ->
                entry.getAbandonedHeight() == height
                    || (entry.getAbandonsRange() && coversHeight(entry, height)));
  }

  boolean isSignable(long height) {
    return abandonments.stream().noneMatch(entry -> coversHeight(entry, height));
  }

  private static boolean coversHeight(OrderEntry abandonment, long height) {
    return abandonment.getAbandonedHeight() <= height && height <= abandonment.getHeight();
  }

  /** A root that protocol version 2 certified can be wrong, and is then voided. */
  private void replaceCheckpoints(List<Checkpoint> checkpoints) {
    if (certifiedRoots.higherKey(checkpoints.getLast().getHeight()) != null) {
      headers.clear();
    }
    certifiedRoots.clear();
    for (Checkpoint checkpoint : checkpoints) {
      certifiedRoots.put(checkpoint.getHeight(), checkpoint.getStateRoot());
      if (!checkpoint.getStateRoot().equals(findRoot(checkpoint.getHeight()))) {
        headers.clear();
      }
    }
  }
}
