package io.cordon.node;

import com.google.protobuf.ByteString;
import io.cordon.consensus.HistoryProof;
import io.cordon.consensus.TimelinePosition;
import io.cordon.node.proto.EncodedHistoryProof;
import io.cordon.node.proto.FeedPage;
import io.cordon.node.proto.TimelineRange;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.util.Optional;

/**
 * The latest commit of the log that this host has seen. It is written before the order entries that
 * came with it, to the same store, so it is durable whenever they are. A {@link HistoryProof} that
 * covers those entries follows, with which the host can halt a cluster that has lost them.
 */
final class FeedPosition {
  private static final StorageKey KEY = new StorageKey(Table.FEED_POSITION, 0, 0);
  private static final StorageKey PROOF_KEY = new StorageKey(Table.HISTORY_PROOF, 0, 0);

  private final Storage storage;
  private TimelinePosition highestPosition = TimelinePosition.START;

  /** The commit of the stored position. */
  private long storedCommitIndex;

  FeedPosition(Storage storage) {
    this.storage = storage;
    if (storage.get(KEY) instanceof ByteString stored) {
      highestPosition = decodePosition(Messages.parseTrusted(TimelineRange.parser(), stored));
      storedCommitIndex = highestPosition.lastCommitIndex();
    }
  }

  /**
   * Returns whether the sender of {@code page} has reached this position, which then advances.
   *
   * @throws HistoryConflictException if the sender's log has other commits in its place
   */
  boolean advanceToPage(FeedPage page) {
    TimelinePosition position = TimelinePosition.START;
    for (TimelineRange timeline : page.getTimelinesList()) {
      position = decodePosition(timeline);
      if (position.contradictsPosition(highestPosition)) {
        throw new HistoryConflictException(
            "the validator's commit %d is of another history than this host's commit %d"
                .formatted(position.lastCommitIndex(), highestPosition.lastCommitIndex()));
      }
    }
    if (position.lastCommitIndex() < highestPosition.lastCommitIndex()) {
      return false;
    }
    highestPosition = position;
    if (ordersHeights(page)) {
      storage.put(KEY, encodePosition(position).toByteString());
      storedCommitIndex = position.lastCommitIndex();
    }
    if (page.hasHistoryProof()) {
      storeProof(page.getHistoryProof());
    }
    return true;
  }

  Optional<HistoryProof> findProof() {
    return Optional.ofNullable(storage.get(PROOF_KEY))
        .map(stored -> Messages.parseTrusted(EncodedHistoryProof.parser(), stored))
        .map(proof -> new HistoryProof(proof.getCommitIndex(), proof.getEncoding()));
  }

  static EncodedHistoryProof encodeProof(HistoryProof proof) {
    return EncodedHistoryProof.newBuilder()
        .setCommitIndex(proof.commitIndex())
        .setEncoding(proof.encoding())
        .build();
  }

  /** An idle host writes nothing once its proof covers the stored position. */
  private void storeProof(EncodedHistoryProof proof) {
    long provenCommitIndex = findProof().map(HistoryProof::commitIndex).orElse(0L);
    if (provenCommitIndex < Math.min(storedCommitIndex, proof.getCommitIndex())) {
      storage.put(PROOF_KEY, proof.toByteString());
      // While entries keep arriving, their syncs include it.
      if (proof.getCommitIndex() >= storedCommitIndex) {
        storage.sync(() -> {});
      }
    }
  }

  static TimelineRange encodePosition(TimelinePosition position) {
    return TimelineRange.newBuilder()
        .setId(position.timelineId())
        .setFirstCommitIndex(position.firstCommitIndex())
        .setLastCommitIndex(position.lastCommitIndex())
        .build();
  }

  private static TimelinePosition decodePosition(TimelineRange timeline) {
    return new TimelinePosition(
        timeline.getId(), timeline.getFirstCommitIndex(), timeline.getLastCommitIndex());
  }

  /** After a full update, replicas fetch the entries up to its heads from their groups. */
  private static boolean ordersHeights(FeedPage page) {
    return page.getUpdatesList().stream()
        .anyMatch(
            update ->
                update.getFull()
                    || update.getGroupsList().stream()
                        .anyMatch(group -> group.getEntriesCount() > 0));
  }
}
