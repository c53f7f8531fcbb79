package io.cordon.client.changefeed;

import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.protocol.ChangeChains;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.PrecedingBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Verifies the blocks between a cursor and a certified head. They arrive backwards, so that each is
 * checked at once against a digest that is already trusted, and leave forwards.
 */
final class ChainDownload {
  final Outcome.Certified receipt;
  private final CertifiedHead head;

  /** By sequence. A path from the head has at most 63 steps up and down each level. */
  private final TreeMap<Long, ByteString> unfetchedDigests = new TreeMap<>();

  private final TreeMap<Long, ChangeBlock> fetchedBlocks = new TreeMap<>();
  private final long maxRetainedBytes;
  private long retainedBytes;

  /** The highest block that exceeded {@link #maxRetainedBytes}, and must be fetched again. */
  private long lastDroppedSequence;

  /** The blocks up to this one precede a gap, and are fetched before any later one. */
  private long precedingSequence;

  private ObjectCursor cursor;

  ChainDownload(
      ObjectCursor cursor, CertifiedHead head, Outcome.Certified receipt, long maxRetainedBytes) {
    this.maxRetainedBytes = maxRetainedBytes;
    this.cursor =
        cursor.digest().isEmpty() && head.lastChangeTimeMs() <= cursor.watermarkMs()
            ? head.cursor()
            : cursor;
    this.head = head;
    this.receipt = receipt;
    if (getRemainingCount() > 0) {
      unfetchedDigests.put(head.cursor().sequence(), head.cursor().digest());
    }
  }

  long getRemainingCount() {
    return Math.max(0, head.cursor().sequence() - cursor.sequence());
  }

  /** Returns whether {@link #takeRange} is next, and not {@link #getNextPath}. */
  boolean hasRange() {
    return getRemainingCount() == 0 || fetchedBlocks.containsKey(cursor.sequence() + 1);
  }

  /** Starts at the last known block that is near enough to be kept, or else at the nearest one. */
  ChangePath getNextPath() {
    long maxSequence = cursor.sequence() + ChangeChains.SKIP_FACTOR;
    if (cursor.sequence() < precedingSequence) {
      maxSequence = Math.min(maxSequence, precedingSequence);
    }
    Map.Entry<Long, ByteString> start =
        cursor.sequence() < lastDroppedSequence
            ? unfetchedDigests.firstEntry()
            : Objects.requireNonNullElse(
                unfetchedDigests.floorEntry(maxSequence), unfetchedDigests.firstEntry());
    return ChangePath.newBuilder()
        .setObject(head.object())
        .setSequence(start.getKey())
        .setDigest(start.getValue())
        .setAfterSequence(cursor.sequence())
        .setAfterTimeMs(cursor.digest().isEmpty() ? cursor.watermarkMs() : 0)
        .build();
  }

  /**
   * Returns whether the download continues with the blocks before the one that {@code failed}
   * lacks.
   */
  boolean tryContinueBeforeGap(PathFetch failed) {
    if (!(failed.findPrecedingBlock(head.lastChangeTimeMs()).orElse(null)
        instanceof PrecedingBlock block)) {
      return false;
    }
    precedingSequence = block.getSequence();
    unfetchedDigests.putIfAbsent(block.getSequence(), block.getDigest());
    return true;
  }

  /** Takes the verified start of the next path. Of a distant block it keeps only the digest. */
  void addBlocks(List<ChangeBlock> blocks) {
    ChangePath path = getNextPath();
    for (ChangeBlock block : blocks) {
      if (block.getSequence() - cursor.sequence() <= ChangeChains.SKIP_FACTOR) {
        unfetchedDigests.remove(block.getSequence());
        retainBlock(block);
      }
      ChangePath rest = ChangeChains.continuePath(path, block);
      if (!ChangeChains.isEmpty(rest)) {
        unfetchedDigests.put(rest.getSequence(), rest.getDigest());
      } else if (cursor.digest().isEmpty()) {
        cursor = new ObjectCursor(rest.getSequence(), rest.getDigest(), cursor.watermarkMs());
      }
    }
  }

  /** Keeps the blocks that are nearest to the cursor, and at least one. */
  private void retainBlock(ChangeBlock block) {
    if (fetchedBlocks.put(block.getSequence(), block) == null) {
      retainedBytes += block.getSerializedSize();
    }
    while (retainedBytes > maxRetainedBytes && fetchedBlocks.size() > 1) {
      ChangeBlock dropped = fetchedBlocks.pollLastEntry().getValue();
      retainedBytes -= dropped.getSerializedSize();
      unfetchedDigests.put(dropped.getSequence(), ChangeChains.hashBlock(dropped));
      lastDroppedSequence = Math.max(lastDroppedSequence, dropped.getSequence());
    }
  }

  ChangeRange takeRange() throws FeedException {
    List<ChangeBlock> blocks = new ArrayList<>();
    while (fetchedBlocks.remove(cursor.sequence() + 1) instanceof ChangeBlock block) {
      cursor = cursor.consumeBlock(block);
      retainedBytes -= block.getSerializedSize();
      blocks.add(block);
    }
    return getRemainingCount() > 0
        ? new ChangeRange(head.object(), blocks, cursor, Optional.empty())
        : new ChangeRange(head.object(), blocks, cursor.confirmHead(head), Optional.of(receipt));
  }
}
